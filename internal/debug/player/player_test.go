package player_test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/debug/player"
	"reprise/internal/debug/timeline"
	"reprise/testbed/require"
)

func TestMain(m *testing.M) { shimtest.RunMain(m) }

const script = `import os
for count in range(3):
    os.write(1, b"step %d\n" % count)
`

func startPlayer(t *testing.T) *player.Player {
	log, _ := shimtest.Record(t, "/usr/bin/python3", "-I", "-S", "-c", script)
	started := inspecttest.RequireValue(player.New(t.Context(), timeline.New(inspecttest.NewAnalyzer(t, log)), []int{0}))
	t.Cleanup(func() { requireNoError(t, started.Close()) })
	return started
}

var requireNoError = require.NoError

func requireValue(t *testing.T, replayer *player.Player, expression, expected string) {
	t.Helper()
	values, err := replayer.EvaluateExpression(t.Context(), 0, expression)
	if err != nil || len(values) != 1 || values[0].Value != expected {
		t.Fatalf("%s is %v with the error %v, expected %s", expression, values, err, expected)
	}
}

func TestBreakpointStopsInBothDirections(t *testing.T) {
	replayer := startPlayer(t)
	breakpoint := inspecttest.RequireValue(replayer.AddBreakpoint(t.Context(), `payload ^step\s\d`))
	if counts := breakpoint.GetHitCounts(); !slices.Equal(counts, []int{3}) {
		t.Fatalf("the hit counts are %v, expected [3]", counts)
	}
	for _, expected := range []string{"0", "1", "2"} {
		inspecttest.RequireValue(replayer.ContinueForward(t.Context()))
		requireValue(t, replayer, "count", expected)
	}
	inspecttest.RequireValue(replayer.ContinueBack(t.Context()))
	requireValue(t, replayer, "count", "1")
	requireNoError(t, replayer.UndoMove(t.Context()))
	requireValue(t, replayer, "count", "2")
	if hit := inspecttest.RequireValue(replayer.ContinueForward(t.Context())); hit != nil || !replayer.GetPosition(0).HasEnded {
		t.Errorf("the replay stopped at %+v, expected its end", replayer.GetPosition(0))
	}
}

func TestExpressionDoesNotChangeTheReplay(t *testing.T) {
	replayer := startPlayer(t)
	inspecttest.RequireValue(replayer.AddBreakpoint(t.Context(), `payload ^step\s0`))
	inspecttest.RequireValue(replayer.ContinueForward(t.Context()))
	requireValue(t, replayer, "setattr(os, 'write', None)", "None")
	requireNoError(t, replayer.StepProcess(t.Context()))
	requireValue(t, replayer, "count", "1")
	requireNoError(t, replayer.StepProcessBack(t.Context(), 1))
	requireValue(t, replayer, "count", "0")
	requireNoError(t, replayer.RunToEnd(t.Context()))
}

func TestMovesThatCannotBeMade(t *testing.T) {
	replayer := startPlayer(t)
	if err := replayer.StepFleetBack(t.Context(), 1); !errors.Is(err, player.ErrNoEarlierStop) {
		t.Errorf("a step back from the start has the error %v", err)
	}
	if _, err := replayer.AddBreakpoint(t.Context(), "errno ECONNRESET"); err == nil || !strings.Contains(err.Error(), "no access") {
		t.Errorf("a breakpoint without a hit has the error %v", err)
	}
}

// The gate of the parent's flock holds its whole process until the child has passed both of its hits.
func TestContinueStopsAtHitsThatABlockedThreadWaitsFor(t *testing.T) {
	log, _ := shimtest.Record(t, "/usr/bin/python3", "-I", "-S", "-c", `import fcntl, os, sys, threading, time
is_locked = os.pipe()
if os.fork() == 0:
    with open(sys.argv[1], "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX); os.write(is_locked[1], b"x")
        while not os.path.lexists(f"/proc/{os.getppid()}/fd/99"): time.sleep(0.01)
        os.write(1, b"step 1"); os.write(1, b"step 2")
    os._exit(0)
os.read(is_locked[0], 1)
waiter = threading.Thread(target=fcntl.flock, args=(open(sys.argv[1]), fcntl.LOCK_EX)); waiter.start()
while f"-> FLOCK  ADVISORY  WRITE {os.getpid()} " not in open("/proc/locks").read(): time.sleep(0.01)
os.write(1, b"step 0"); os.dup2(1, 99); os.wait()`, filepath.Join(t.TempDir(), "lock"))
	replayer := inspecttest.RequireValue(player.New(t.Context(), timeline.New(inspecttest.NewAnalyzer(t, log)), []int{0}))
	defer replayer.Close()
	inspecttest.RequireValue(replayer.AddBreakpoint(t.Context(), `payload ^step\s\d`))
	stopCount := 0
	for inspecttest.RequireValue(replayer.ContinueForward(t.Context())) != nil {
		stopCount++
	}
	if stopCount != 3 {
		t.Errorf("continue stopped %d times, expected 3", stopCount)
	}
}
