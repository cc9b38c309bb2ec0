// Command startload measures what a repeated Python start costs the stores. It starts the stores of any reprise binary,
// records a real start through an agent, and saves copies of it at a fixed rate, as agents would. A real start costs
// its host about 0.3 s of CPU time, so a few cores cannot produce the load otherwise.
//
// sites.sh runs it with the stores of each group in three sites.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/config"
	"reprise/internal/storage/quorum"
)

var (
	binary     = flag.String("reprise", "bin/reprise", "path of the reprise binary")
	home       = flag.String("home", "", "directory of the cluster, which must not exist")
	groupCount = flag.Int("groups", 1, "number of groups")
	agentCount = flag.Int("agents", 1, "number of agents that record a sample, each with its own template")
	failureGap = flag.Int("failure-interval", 0, "one of so many starts fails, or none")
	lossGap    = flag.Int("loss-interval", 0, "one of so many starts lacks its last segment, as after an outage, or none")
	listTimes  = flag.String("list", "", "seconds of the load, such as 20,60, at which ls and ls --failed are timed")
	rate       = flag.Float64("rate", 100, "starts per second")
	duration   = flag.Duration("duration", 20*time.Second, "length of the load")
	retention  = flag.Duration("retention", 40*time.Second, "store.retention; with 10m or more, no expiry is awaited")
	timeout    = flag.Duration("timeout", 3*time.Minute, "time for the stores' work after the load")
	hasSites   = flag.Bool("sites", false, "start the stores in the network namespaces of sites.sh")
	staysUp    = flag.Bool("stay", false, "keep the stores running until standard input ends")
)

const job = "import redis, requests, psycopg2, argparse, json, logging, subprocess"

// fleet is the processes that the command has started.
type fleet struct {
	client *quorum.Client
	stores []*exec.Cmd
}

func main() {
	flag.Parse()
	var started fleet
	err := started.measureLoad(context.Background())
	for _, process := range started.stores {
		stopProcess(process)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func stopProcess(process *exec.Cmd) {
	if process != nil && process.Process != nil {
		_, _ = process.Process.Signal(syscall.SIGTERM), process.Wait()
	}
}

func getStoreName(index int) string { return fmt.Sprint("store", index+1) }

func getHostName(index int) string { return fmt.Sprint("host", index+1) }

func newCommand(node string, arguments ...string) *exec.Cmd {
	command := exec.Command(*binary, arguments...)
	command.Env = append(os.Environ(), "REPRISE_HOME="+filepath.Join(*home, node))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func runCommand(node string, arguments ...string) error {
	if output, err := newCommand(node, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", arguments, err, output)
	}
	return nil
}

func issueHomes() error {
	arguments, text := []string{"cluster", "init"}, "version = 1\n"
	for index := range *groupCount * quorum.GroupSize {
		if index%quorum.GroupSize == 0 {
			text += fmt.Sprintf("[[groups]]\nname = \"group%d\"\n", 1+index/quorum.GroupSize)
		}
		address := fmt.Sprint("127.0.0.1:", 17401+index)
		arguments = append(arguments, getStoreName(index)+"="+address)
		text += fmt.Sprintf("[[groups.stores]]\nname = %q\naddress = %q\nmetrics_address = \"127.0.0.1:%d\"\n",
			getStoreName(index), address, 17501+index)
		if *hasSites {
			text += fmt.Sprintf("listen_address = \":%d\"\n", 17401+index)
		}
	}
	text += fmt.Sprintf("[store]\nretention = %q\nminimum_retention = %[1]q\n", *retention)
	err := runCommand("admin", arguments...)
	err = errors.Join(err, os.WriteFile(filepath.Join(*home, "admin", "reprise.toml"), []byte(text), 0o600))
	for index := range *groupCount * quorum.GroupSize {
		name := getStoreName(index)
		err = errors.Join(err, runCommand("admin", "cluster", "issue", "store", name, "-o", filepath.Join(*home, name)))
	}
	for index := range *agentCount {
		name := getHostName(index)
		err = errors.Join(err, runCommand("admin", "cluster", "issue", "agent", name, "-o", filepath.Join(*home, name)))
	}
	return err
}

func startDaemon(node string, command *exec.Cmd) error {
	logs, err := os.Create(filepath.Join(*home, node+".log"))
	command.Stderr = logs
	return errors.Join(err, command.Start(), logs.Close())
}

func (f *fleet) startDaemons(ctx context.Context) error {
	for index := range *groupCount * quorum.GroupSize {
		name := getStoreName(index)
		command := newCommand(name, "store", "--name", name)
		if *hasSites {
			site := fmt.Sprint("site", 1+index%quorum.GroupSize)
			command.Path = "/usr/bin/env"
			command.Args = slices.Concat([]string{"env", "nsenter", "--net=/run/netns/" + site}, command.Args)
		}
		f.stores = append(f.stores, command)
		if err := startDaemon(name, command); err != nil {
			return err
		}
	}
	for index, deadline := 0, time.Now().Add(time.Minute); index < len(f.stores); time.Sleep(50 * time.Millisecond) {
		if status, _ := f.client.GetStatus(ctx, getStoreName(index)); status.IsCaughtUp && status.IsWritable {
			index++
		} else if time.Now().After(deadline) {
			return fmt.Errorf("%s is not ready; see its log", getStoreName(index))
		}
	}
	return nil
}

// recordSample returns a real start with exitStatus. It has followed some others, so that its agent has a template.
func (f *fleet) recordSample(ctx context.Context, hostIndex, exitStatus int) (*sample, error) {
	// An agent chains later segments, and their headers cannot be rewritten in place.
	const warmUpCount, maxAttemptCount, maxSegmentCount = 3, 20, 8
	host, code := getHostName(hostIndex), fmt.Sprintf("%s; exit(%d)", job, exitStatus)
	agent := newCommand(host, "agent")
	if err := startDaemon(host, agent); err != nil {
		return nil, err
	}
	defer stopProcess(agent)
	time.Sleep(time.Second)
	for index := range maxAttemptCount {
		name := getRunName(-1 - index - maxAttemptCount*(hostIndex+exitStatus**agentCount))
		err := runCommand(host, "record", "--required", "--run", name, "--", "/usr/bin/python3", "-c", code)
		if exit, isExit := errors.AsType[*exec.ExitError](err); err != nil && (!isExit || exit.ExitCode() != exitStatus) {
			return nil, err
		}
		if time.Sleep(time.Second); index < warmUpCount {
			continue
		}
		if recorded, err := readSample(ctx, f.client, name); err != nil || len(recorded.events) <= maxSegmentCount {
			return recorded, errors.Join(err, runCommand("admin", "pin", name)) // it keeps the code
		}
	}
	return nil, fmt.Errorf("each of %d starts has more than %d segments", maxAttemptCount, maxSegmentCount)
}

// recordSamples returns a function that selects the sample for the index of a start.
func (f *fleet) recordSamples(ctx context.Context) (selectSample func(index int) *sample, err error) {
	passed := make([]*sample, *agentCount)
	var failed *sample
	err = parallel.RunWithLimit(ctx, len(passed), runtime.NumCPU(), func(ctx context.Context, index int) (err error) {
		passed[index], err = f.recordSample(ctx, index, 0)
		return err
	})
	if err == nil && *failureGap > 0 {
		failed, err = f.recordSample(ctx, 0, 1)
	}
	return func(index int) *sample {
		if failed != nil && index%*failureGap == *failureGap-1 {
			return failed
		}
		return passed[index%len(passed)]
	}, err
}

func (f *fleet) measureLoad(ctx context.Context) (err error) {
	if _, err := os.Stat(*home); err == nil || *home == "" {
		return errors.New("-home must name a directory that does not exist")
	}
	if err = errors.Join(issueHomes(), os.Setenv("REPRISE_HOME", filepath.Join(*home, "admin"))); err != nil {
		return err
	}
	configuration, err := config.Load()
	if err == nil {
		f.client, err = quorum.DialCluster(configuration, config.ClientName)
	}
	if err == nil {
		err = f.startDaemons(ctx)
	}
	if err != nil {
		return err
	}
	selectSample, err := f.recordSamples(ctx)
	if err != nil {
		return err
	}
	if err = f.reportProgress(ctx, selectSample); err == nil && *staysUp {
		_, err = new(bytes.Buffer).ReadFrom(os.Stdin)
	}
	return err
}

func (f *fleet) countExpiredRuns() (count int) {
	for index := range f.stores {
		text, _ := os.ReadFile(filepath.Join(*home, getStoreName(index)+".log"))
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, "run expired") && strings.Contains(line, copyPrefix) {
				count++
			}
		}
	}
	return count
}
