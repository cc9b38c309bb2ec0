// Package workers tests `replay --workers` with real workers on loopback.
package workers

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/testcluster"
	"reprise/testbed/driver"
	"reprise/testbed/loadgen"
	"reprise/testbed/tracecheck"
)

const loadRun = "load"

type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	client    driver.Client
	workers   []*exec.Cmd
	addresses []string
	recorded  loadgen.Result
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startFixture starts a cluster and three workers.
func startFixture(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	f := &fixture{Cluster: testcluster.New(t), t: t}
	f.client = driver.Client{Binary: f.Binary, Home: f.Home}
	requireNoError(t, f.client.CreateCluster(t.Context()))
	for range 3 {
		f.startWorker()
	}
	return f
}

func (f *fixture) startWorker() {
	command := f.NewCommand("worker", "--listen", "127.0.0.1:0")
	logs, err := command.StderrPipe()
	requireNoError(f.t, err)
	requireNoError(f.t, command.Start())
	f.t.Cleanup(func() {
		_ = command.Process.Kill() // the test may have done so
		_ = command.Wait()
	})
	for lines := bufio.NewScanner(logs); lines.Scan(); {
		var entry struct{ Address string }
		if json.Unmarshal(lines.Bytes(), &entry) == nil && entry.Address != "" {
			f.workers, f.addresses = append(f.workers, command), append(f.addresses, entry.Address)
			go func() { _, _ = io.Copy(io.Discard, logs) }()
			return
		}
	}
	f.t.Fatal("the worker ended before it listened")
}

func (f *fixture) getWorkersFlag() string { return "--workers=" + strings.Join(f.addresses, ",") }

// recordLoad records scripts that share few keys, so that most hand-offs cross workers.
func (f *fixture) recordLoad() {
	workload := loadgen.Workload{ProcessCount: 6, RequestCount: 4000, KeyCount: 100, PeerInterval: 20, StoreCount: 1, HasFailure: true}
	generator, err := loadgen.Build(f.t.Context(), workload)
	requireNoError(f.t, err)
	f.t.Cleanup(generator.Close)
	f.recorded, err = generator.Run(f.t.Context(), func(name string, script driver.Command) driver.Command {
		return f.client.NewRecordCommand(loadRun, name, script)
	})
	requireNoError(f.t, err)
	f.RequireSuccess("seal", loadRun)
}

// replayLoad replays on the workers, and calls injectFault when the trace has begun. The trace
// is a pipe that is not read meanwhile, so the replay cannot end before injectFault returns.
func (f *fixture) replayLoad(injectFault func(), flags ...string) (driver.Replay, string) {
	f.t.Helper()
	tracePath := filepath.Join(f.t.TempDir(), "trace")
	testcluster.RequireOutput(f.t, exec.Command("mkfifo", tracePath))
	trace := make(chan string, 1)
	go func() {
		defer close(trace)
		if file, err := os.Open(tracePath); err == nil {
			defer file.Close()
			reader := bufio.NewReader(file)
			_, _ = reader.Peek(1) // an empty trace fails the check
			injectFault()
			content, _ := io.ReadAll(reader)
			trace <- string(content)
		}
	}()
	replay, err := f.client.Replay(f.t.Context(), loadRun, f.t.TempDir(), append(flags, f.getWorkersFlag(), "--trace", tracePath)...)
	requireNoError(f.t, err)
	return replay, <-trace
}

// requireSameResult checks the first scriptCount scripts, and the trace.
func (f *fixture) requireSameResult(replay driver.Replay, trace string, scriptCount int) tracecheck.Verdict {
	f.t.Helper()
	for index, script := range f.recorded.Scripts[:scriptCount] {
		requireNoError(f.t, replay.CheckScript(loadgen.GetScriptName(index), script))
	}
	verdict, err := tracecheck.CheckTrace(strings.NewReader(trace), strings.NewReader(f.RequireSuccess("edges", loadRun, "--json")))
	if err != nil || verdict.ViolationCount > 0 || verdict.DirectCount == 0 {
		f.t.Fatalf("the trace check gave %+v and %v", verdict, err)
	}
	return verdict
}
