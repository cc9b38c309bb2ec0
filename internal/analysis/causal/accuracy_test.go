package causal_test

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/testbed/device"
	"reprise/testbed/kvstore"
	"reprise/testbed/services"
	"reprise/testbed/stub"
)

// These tests record real scripts through a real cluster, and score the edges against the
// service's own order.

var (
	scriptCount  = flag.Int("scripts", 4, "number of scripts in the accuracy tests")
	requestCount = flag.Int("requests", 500, "number of requests of each script in the accuracy tests")
	thinkTime    = flag.Duration("think", 2*time.Millisecond, "mean pause between the requests of a script in the accuracy tests")
)

// recordClients runs testdata/client.py and returns the recording and each script's output.
func recordClients(t *testing.T, cluster *testcluster.Cluster, protocolName, address string) (event.Log, []string) {
	t.Helper()
	return recordScripts(t, cluster, newLocalLauncher(cluster), "client.py", protocolName, address, fmt.Sprint(thinkTime.Seconds()))
}

func getTestdataPath(t *testing.T, name string) string {
	t.Helper()
	return filepath.Join(testcluster.GetRepositoryRoot(t), "internal/analysis/causal/testdata", name)
}

// launcher prepares a reprise command on the host of a script.
type launcher func(script int, arguments ...string) *exec.Cmd

func newLocalLauncher(cluster *testcluster.Cluster) launcher {
	return func(_ int, arguments ...string) *exec.Cmd { return cluster.NewCommand(arguments...) }
}

// recordScripts runs the scripts p0, p1, ... with the arguments INDEX SCRIPT_COUNT REQUEST_COUNT ARGUMENTS. Each
// prints an empty line once it is connected, and then waits for the end of its input, so that all of them overlap.
func recordScripts(t *testing.T, cluster *testcluster.Cluster, newCommand launcher, scriptName string, arguments ...string) (event.Log, []string) {
	t.Helper()
	var group errgroup.Group
	var connecting sync.WaitGroup
	outputs := make([]string, *scriptCount)
	connecting.Add(len(outputs))
	for index := range outputs {
		command := newCommand(index, append([]string{"record", "--required", "--run", testRun, "--name", fmt.Sprint("p", index), "--",
			"/usr/bin/python3", getTestdataPath(t, scriptName), fmt.Sprint(index), fmt.Sprint(*scriptCount), fmt.Sprint(*requestCount)}, arguments...)...)
		group.Go(func() (err error) {
			outputs[index], err = runWithBarrier(command, &connecting)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	var log event.Log
	testcluster.WaitUntil(t, "the recording has no gap", func() bool { // export does not flush the agents of other hosts
		path := filepath.Join(t.TempDir(), "run.reprise")
		cluster.RequireSuccess("export", testRun, "-o", path)
		log = openExport(t, path)
		return !slices.ContainsFunc(log.ListProcesses(), func(process event.Process) bool {
			return len(process.ListGapsExceptPreemptions()) > 0
		})
	})
	return log, outputs
}

func runWithBarrier(command *exec.Cmd, barrier *sync.WaitGroup) (string, error) {
	var stderr strings.Builder
	command.Stderr = &stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr, command.Start()); err != nil {
		barrier.Done()
		return "", err
	}
	_, _ = output.Read(make([]byte, 1)) // Wait reports a script that ended early
	barrier.Done()
	barrier.Wait()
	closeErr := input.Close()
	printed, readErr := io.ReadAll(output)
	if err := cmp.Or(command.Wait(), closeErr, readErr); err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, &stderr)
	}
	return string(printed), nil
}

func openExport(t testing.TB, path string) event.Log {
	t.Helper()
	opened, err := recording.NewCatalog(recording.Options{CacheDirectory: t.TempDir(), CacheSize: 1 << 40}).OpenRecording(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func startService(t *testing.T, name string) *services.Set {
	t.Helper()
	started, err := services.Start(t.Context(), name)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = started.Stop() })
	return started
}

// Recall depends on how often requests overlap, and so on the load of the machine. The
// simulated tests assert it; these assert precision and report recall.

const maxServiceDelay = 500 * time.Microsecond

// stubServices are the testbed's services, by the name that client.py has for their protocol.
var stubServices = map[string]func(stub.Config) (*stub.Server, error){
	"redis":  kvstore.Start,
	"http":   startRESTServer,
	"device": func(config stub.Config) (*stub.Server, error) { return device.Start(config, "") },
}

// recordWithOrderLog starts a service, calls record, and returns the recording and the service's own order.
func recordWithOrderLog(t *testing.T, start func(stub.Config) (*stub.Server, error), record func(*stub.Server) event.Log) (event.Log, []trueRequest) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "order.jsonl")
	server, err := start(stub.Config{OrderLogPath: path, MaxDelay: maxServiceDelay})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	log := record(server)
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}
	entries, err := stub.ReadOrderLog(path)
	if err != nil {
		t.Fatal(err)
	}
	var truth []trueRequest
	for _, entry := range entries {
		truth = append(truth, trueRequest{entry.Client, entry.Request, entry.Arguments[1], isWriteCommand(entry.Arguments[0])})
	}
	return log, truth
}

func TestAccuracyAgainstOrderLog(t *testing.T) {
	t.Parallel()
	for name, start := range stubServices {
		t.Run(name, func(t *testing.T) {
			log, truth := recordWithOrderLog(t, start, func(server *stub.Server) event.Log {
				log, _ := recordClients(t, testcluster.Start(t), name, server.GetAddress())
				return log
			})
			scoreIndex(t, log, truth).requirePrecision(t)
		})
	}
}

func isWriteCommand(name string) bool { return name != "GET" && name != "show" }

func TestAccuracyAgainstRedisMonitor(t *testing.T) {
	t.Parallel()
	address := startService(t, services.Redis).GetVariable("REDIS")
	monitor, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer monitor.Close()
	lines := bufio.NewScanner(monitor)
	if _, err := monitor.Write([]byte(encodeCommands("MONITOR"))); err != nil || !lines.Scan() {
		t.Fatalf("MONITOR failed: %v, %v", err, lines.Err())
	}
	log, _ := recordClients(t, testcluster.Start(t), "redis", address)
	var truth []trueRequest
	pattern, counts := regexp.MustCompile(`\[0 (\S+)\] "(\w+)" "([^"]+)"`), map[string]int{}
	for len(truth) < *scriptCount**requestCount && lines.Scan() {
		fields := pattern.FindStringSubmatch(lines.Text())
		counts[fields[1]]++
		truth = append(truth, trueRequest{fields[1], counts[fields[1]], fields[3], isWriteCommand(fields[2])})
	}
	scoreIndex(t, log, truth).requirePrecision(t)
}

// The scripts print the revision of each reply. Inference reads the same numbers from the
// traffic, so this checks the decoder and the rule, and is not independent evidence.
func TestAccuracyAgainstEtcdRevisions(t *testing.T) {
	t.Parallel()
	address := strings.TrimPrefix(startService(t, services.Etcd).GetVariable("ETCD_URL"), "http://")
	log, outputs := recordClients(t, testcluster.Start(t), "etcd", address)
	var truth []trueRequest
	ranks := map[trueRequest]int{} // a read follows the write whose revision it reports
	for _, output := range outputs {
		for ordinal, line := range strings.Split(strings.TrimSpace(output), "\n") {
			fields := strings.Fields(line)
			request := trueRequest{fields[0], ordinal + 1, fields[1], fields[2] == "put"}
			revision, _ := strconv.Atoi(fields[3])
			if truth, ranks[request] = append(truth, request), 2*revision; !request.isWrite {
				ranks[request]++
			}
		}
	}
	slices.SortStableFunc(truth, func(first, second trueRequest) int { return ranks[first] - ranks[second] })
	result := scoreIndex(t, log, truth)
	result.requirePrecision(t)
	result.requireRecall(t, 100)
}
