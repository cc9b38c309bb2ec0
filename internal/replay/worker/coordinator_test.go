package worker

import (
	"context"
	"log/slog"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/testbed/require"
)

func TestMain(m *testing.M) { shimtest.RunMain(m) }

var requireNoError = require.NoError

// scriptLogs is a recording with one process for each element.
type scriptLogs []*shimtest.Log

func recordScripts(t *testing.T, outputs ...string) (logs scriptLogs) {
	for _, output := range outputs {
		log, _ := shimtest.Record(t, "/bin/echo", output)
		logs = append(logs, log)
	}
	return logs
}

func (l scriptLogs) ListProcesses() (processes []event.Process) {
	for index, log := range l {
		processes = append(processes, log.ListProcesses()[0])
		processes[index].Key.Script[0] = byte(index)
	}
	return processes
}

func (l scriptLogs) ListClockSamples(string) []event.ClockSample { return nil }

func (l scriptLogs) OpenEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	return l[processIndex].OpenEvents(ctx, 0)
}

func (l scriptLogs) OpenEventsAt(ctx context.Context, processIndex int, _ uint64) (event.Reader, error) {
	return l.OpenEvents(ctx, processIndex)
}

func (l scriptLogs) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	return l[0].ReadBlob(ctx, hash) // the scripts have the same code
}

// testFleet is two workers, and the options of a replay of two scripts on them.
type testFleet struct {
	Options
	authority *pki.Authority
	mutex     sync.Mutex
	output    strings.Builder
	// observed has the process index of each observed event.
	observed []int
	// stopWorker has a function for each address, which returns when that worker has ended.
	stopWorker []func()
}

func (f *testFleet) issueIdentity(t *testing.T, name string, role pki.Role) *pki.Identity {
	identity, err := f.authority.Issue(name, role, filepath.Join(t.TempDir(), "identity.pem"))
	requireNoError(t, err)
	return identity
}

// startFleet makes script 0 wait at its first access until script 1 has entered its last.
func startFleet(t *testing.T, logs scriptLogs, configure ...func(*Server)) *testFleet {
	fleet := &testFleet{}
	var err error
	fleet.authority, err = pki.CreateAuthority(t.TempDir())
	requireNoError(t, err)
	index, err := causal.Open(t.Context(), logs, causal.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, index.Close()) })
	fleet.Options = Options{Recording: logs, Index: index, Identity: fleet.issueIdentity(t, "reader", pki.RoleReader), UsesAllWorkers: true,
		IsRevoked: func(context.Context, pki.Principal) (bool, error) { return false, nil }, Notify: func(string) {}}
	gate := plan.Gate{Access: 1, Phase: causal.PhaseExit, Process: 1, EnteredAccess: uint32(logs.ListProcesses()[1].AccessCount)}
	fleet.Replay = replay.Options{Selected: []int{0, 1},
		StreamGates: func(_ context.Context, deliver func([]plan.GateUpdate) error) error {
			return deliver([]plan.GateUpdate{{Process: 0, Gates: []plan.Gate{gate}, CoveredCount: math.MaxUint32}, {Process: 1, CoveredCount: math.MaxUint32}})
		},
		WriteOutput: func(_ int, _ descriptor.Stream, content []byte) error {
			fleet.mutex.Lock()
			defer fleet.mutex.Unlock()
			fleet.output.Write(content)
			return nil
		},
		Observe: func(processIndex int, observed *event.Event) error {
			fleet.mutex.Lock()
			defer fleet.mutex.Unlock()
			if observed.Kind == event.KindEntry && observed.Access > 1 {
				fleet.observed = append(fleet.observed, processIndex)
			}
			return nil
		}}
	for _, name := range []string{"worker1", "worker2"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		server := &Server{Identity: fleet.issueIdentity(t, name, pki.RoleWorker), Logger: slog.New(slog.DiscardHandler), CoreCount: 1, IsRevoked: fleet.IsRevoked,
			OpenLog: func(context.Context, event.Hash) (event.Log, func() error, error) {
				return logs, func() error { return nil }, nil
			}}
		if index := len(fleet.Addresses); index < len(configure) {
			configure[index](server)
		}
		var serving sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		serving.Go(func() { server.Serve(ctx, listener) })
		t.Cleanup(serving.Wait)
		fleet.stopWorker = append(fleet.stopWorker, func() {
			cancel()
			serving.Wait()
		})
		fleet.Addresses = append(fleet.Addresses, listener.Addr().String())
	}
	return fleet
}

// forEachMode runs test on a fleet whose scripts stop at gates, and on one whose scripts run ahead.
func forEachMode(t *testing.T, logs scriptLogs, test func(t *testing.T, fleet *testFleet)) {
	for name, runsAhead := range map[string]bool{"lockstep": false, "ahead": true} {
		t.Run(name, func(t *testing.T) {
			fleet := startFleet(t, logs)
			fleet.Replay.RunsAhead = runsAhead
			test(t, fleet)
		})
	}
}

func requireOrderedReplay(t *testing.T, fleet *testFleet) {
	result, err := NewCoordinator(fleet.Options).Run(t.Context())
	requireNoError(t, err)
	if result.Status != replay.StatusReproduced || fleet.output.String() != "first\nsecond\n" {
		t.Errorf("the status is %v and the output %q", result.Status, fleet.output.String())
	}
	if expectedCount := int(result.Processes[0].EnteredCount+result.Processes[1].EnteredCount) - 2; len(fleet.observed) != expectedCount {
		t.Errorf("%d entries were observed, expected %d", len(fleet.observed), expectedCount)
	}
	if actual := slices.Compact(fleet.observed); !slices.Equal(actual, []int{1, 0}) {
		t.Errorf("the scripts ran in the order %v, expected [1 0]", actual)
	}
}

func TestGateHoldsAScriptOnAnotherWorker(t *testing.T) {
	forEachMode(t, recordScripts(t, "second", "first"), requireOrderedReplay)
}

// stopWorkersAtFirstOutput makes the first stoppedCount workers end once some output has been shown.
func (f *testFleet) stopWorkersAtFirstOutput(stoppedCount int) {
	write := f.Replay.WriteOutput
	f.Replay.WriteOutput = func(script int, stream descriptor.Stream, content []byte) error {
		for _, stop := range f.stopWorker[:stoppedCount] {
			stop()
		}
		return write(script, stream, content)
	}
}

func TestScriptsOfALostWorkerMoveAndNothingIsShownTwice(t *testing.T) {
	forEachMode(t, recordScripts(t, "second", "first"), func(t *testing.T, fleet *testFleet) {
		var notices []string
		fleet.Notify = func(message string) { notices = append(notices, message) }
		fleet.stopWorkersAtFirstOutput(1)
		if requireOrderedReplay(t, fleet); len(notices) != 1 || !strings.Contains(notices[0], fleet.Addresses[0]) {
			t.Errorf("the notices are %q, expected one that names %s", notices, fleet.Addresses[0])
		}
	})
}

func TestLossOfEveryWorkerIsAnError(t *testing.T) {
	forEachMode(t, recordScripts(t, "second", "first"), func(t *testing.T, fleet *testFleet) {
		fleet.stopWorkersAtFirstOutput(2)
		if _, err := NewCoordinator(fleet.Options).Run(t.Context()); err == nil || !strings.HasPrefix(err.Error(), "worker 127.0.0.1:") {
			t.Errorf("the error is %v, expected one that names a worker", err)
		}
	})
}

func TestDivergenceKeepsTheGateOfAnotherWorkerClosed(t *testing.T) {
	logs := recordScripts(t, "second", "first")
	events := logs[1].Events[0]
	write := &events[slices.IndexFunc(events, func(e event.Event) bool { return e.Kind == event.KindEntry && e.Call == unix.SYS_WRITE })]
	write.Buffers.Find(event.RolePayload)[0] = 'X'
	forEachMode(t, logs, func(t *testing.T, fleet *testFleet) {
		result, err := NewCoordinator(fleet.Options).Run(t.Context())
		requireNoError(t, err)
		if result.Status != replay.StatusDiverged || result.Divergence.Process != 1 || result.Divergence.Access != write.Access || fleet.output.Len() > 0 {
			t.Errorf("the result is %+v and the output %q, expected a divergence at 1:%d and no output", result, fleet.output.String(), write.Access)
		}
	})
}

func TestAgentMayNotStartAReplay(t *testing.T) {
	fleet := startFleet(t, recordScripts(t, "second", "first"))
	fleet.Identity = fleet.issueIdentity(t, "host", pki.RoleAgent)
	if _, err := NewCoordinator(fleet.Options).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "may not start a replay") {
		t.Errorf("the error is %v, expected a refusal", err)
	}
}
