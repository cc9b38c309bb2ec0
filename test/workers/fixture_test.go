// Package workers tests `replay --workers` with real workers on loopback.
package workers

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
	"reprise/testbed/loadgen"
	"reprise/testbed/require"
	"reprise/testbed/tracecheck"
)

const (
	loadRun         = "load"
	loadScriptCount = 6
)

// fixture is a local cluster, and optionally a recording of the load in it.
type fixture struct {
	*testcluster.Cluster
	client   driver.Client
	recorded loadgen.Result
	edges    string
}

// fleet is three workers, each with its own home, that reach everything through a network.
type fleet struct {
	*fixture
	*network
	t         *testing.T
	workers   []*os.Process
	addresses []string
}

var requireNoError = require.NoError

func startFixture(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t)}
	f.client = driver.Client{Binary: f.Binary, Home: f.Home}
	return f
}

// recordLoad records scripts that share few keys, so that most hand-offs cross workers. Each ends
// by starting another program, whose code a worker can fetch only when the load has been replayed.
func (f *fixture) recordLoad(t *testing.T) *fixture {
	workload := loadgen.Workload{ProcessCount: loadScriptCount, RequestCount: 4000, KeyCount: 100, PeerInterval: 20, StoreCount: 1, HasFailure: true}
	generator, err := loadgen.Build(t.Context(), workload)
	requireNoError(t, err)
	defer generator.Close()
	f.recorded, err = generator.Run(t.Context(), func(name string, script driver.Command) driver.Command {
		script.Arguments = append([]string{"sh", "-c", `"$@"; status=$?; /bin/echo ended; exit $status`, "sh"}, script.Arguments...)
		return f.client.NewRecordCommand(loadRun, name, script)
	})
	requireNoError(t, err)
	f.edges = f.RequireSuccess("edges", loadRun, "--json")
	return f
}

func (f *fixture) startFleet(t *testing.T, extraSettings ...string) *fleet {
	started := &fleet{fixture: f, network: newNetwork(t), t: t}
	configuration := started.startStoreProxies("127.0.0.1") + strings.Join(extraSettings, "")
	for index := range 3 {
		started.startWorker(fmt.Sprintf("worker%d", index), configuration)
	}
	return started
}

// startStoreProxies returns a configuration that reaches the stores at the IP address hostAddress.
func (f *fleet) startStoreProxies(hostAddress string) string {
	local := f.LoadConfig()
	configuration := fmt.Sprintf("version = %d\ncertificate_directory = %q\n[[groups]]\nname = %q\n", config.Version, local.CertificateDirectory, local.Groups[0].Name)
	for _, store := range local.Groups[0].Stores {
		configuration += fmt.Sprintf("[[groups.stores]]\nname = %q\naddress = %q\n", store.Name, f.startProxy(f.t, hostAddress, store.Name, store.Address))
	}
	return configuration
}

func (f *fleet) startWorker(name, configuration string) {
	home := f.t.TempDir()
	requireNoError(f.t, os.WriteFile(filepath.Join(home, config.FileName), []byte(configuration), 0o644))
	command := exec.Command(f.Binary, "worker", "--listen", "127.0.0.1:0")
	command.Env = append(f.GetEnvironment(), config.HomeVariable+"="+home)
	logs, err := command.StderrPipe()
	requireNoError(f.t, err)
	requireNoError(f.t, f.startWorkerProcess(name, command))
	f.t.Cleanup(func() {
		_ = command.Process.Kill() // the test may have done so
		_ = command.Wait()
	})
	for lines := bufio.NewScanner(logs); lines.Scan(); {
		var entry struct{ Address string }
		if json.Unmarshal(lines.Bytes(), &entry) == nil && entry.Address != "" {
			f.workers, f.addresses = append(f.workers, command.Process), append(f.addresses, f.startProxy(f.t, "127.0.0.1", name, entry.Address))
			go func() { _, _ = io.Copy(io.Discard, logs) }()
			return
		}
	}
	f.t.Fatal("the worker ended before it listened")
}

// addWorkerFlags returns arguments with the flags that use every worker.
func (f *fleet) addWorkerFlags(arguments ...string) []string {
	return append(slices.Clip(arguments), "--all-workers", "--workers="+strings.Join(f.addresses, ","))
}

// replayLoad replays on the workers, and returns the trace too.
func (f *fleet) replayLoad(flags ...string) (driver.Replay, string) {
	f.t.Helper()
	tracePath := filepath.Join(f.t.TempDir(), "trace")
	replay, err := f.client.Replay(f.t.Context(), loadRun, f.t.TempDir(), f.addWorkerFlags(append(flags, "--trace", tracePath)...)...)
	requireNoError(f.t, err)
	trace, err := os.ReadFile(tracePath)
	requireNoError(f.t, err)
	return replay, string(trace)
}

// requireSameResult checks the first scriptCount scripts, and the trace.
func (f *fleet) requireSameResult(replay driver.Replay, trace string, scriptCount int) tracecheck.Verdict {
	f.t.Helper()
	for index, script := range f.recorded.Scripts[:scriptCount] {
		requireNoError(f.t, replay.CheckScript(loadgen.GetScriptName(index), script))
	}
	listAccesses := func(accessRange string) ([]byte, error) {
		return []byte(f.RequireSuccess("dump", loadRun, "--json", accessRange)), nil
	}
	verdict, err := tracecheck.CheckTraceWithResults(listAccesses, strings.NewReader(trace), strings.NewReader(f.edges))
	if err != nil || verdict.ViolationCount > 0 || verdict.DirectCount == 0 {
		f.t.Fatalf("the trace check gave %+v and %v", verdict, err)
	}
	return verdict
}
