package player_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/debug/player"
	"reprise/internal/debug/timeline"
	"reprise/internal/model/event"
)

// steppedLog sets the wall clock back by an hour at each write of "step".
type steppedLog struct{ *shimtest.Log }

func (l steppedLog) ListClockSamples(string) []event.ClockSample {
	times := []int64{0}
	for _, e := range slices.Concat(l.Events...) {
		if e.Kind == event.KindEntry && bytes.HasPrefix(e.Buffers.Find(event.RolePayload), []byte("step")) {
			times = append(times, e.Time)
		}
	}
	slices.Sort(times)
	var samples []event.ClockSample
	for index, monotonic := range times {
		samples = append(samples, event.ClockSample{Monotonic: monotonic, Realtime: monotonic + int64(24-index)*int64(time.Hour)})
	}
	return samples
}

func openPlayer(t *testing.T, log event.Log) *player.Player {
	opened := inspecttest.RequireValue(player.New(t.Context(), timeline.New(inspecttest.NewAnalyzer(t, log)), []int{0}))
	t.Cleanup(func() { requireNoError(t, opened.Close()) })
	return opened
}

func TestBreakpointStopsAtEveryHitWhateverTheWallClock(t *testing.T) {
	log, _ := shimtest.Record(t, "/usr/bin/python3", "-I", "-S", "-c", alternatingScript)
	replayer := openPlayer(t, steppedLog{log})
	inspecttest.RequireValue(replayer.AddBreakpoint(t.Context(), "payload ^step"))
	var forward, backward []causal.AccessID
	for inspecttest.RequireValue(replayer.ContinueForward(t.Context())) != nil {
		forward = append(forward, replayer.ListTargets()...)
	}
	for len(backward) < 8 && inspecttest.RequireValue(replayer.ContinueBack(t.Context())) != nil {
		backward = append(backward, replayer.ListTargets()...)
	}
	if slices.Reverse(backward); len(forward) != 4 || !slices.Equal(forward, backward) {
		t.Errorf("the stops are %v forward and %v backward, expected the same 4", forward, backward)
	}
}

func TestPairedBreakpointTriesOtherProcessesForItsFirstCondition(t *testing.T) {
	log, _ := shimtest.Record(t, "/usr/bin/python3", "-I", "-S", "-c", `import os
os.write(1, b"step read")
if os.fork() == 0: os.write(2, b"step read"); os._exit(0)
os.write(os.open(os.devnull, os.O_WRONLY), b"step write"); os.wait()`)
	replayer := openPlayer(t, log)
	inspecttest.RequireValue(replayer.AddBreakpoint(t.Context(), "payload ^step and payload ^step.write"))
	if inspecttest.RequireValue(replayer.ContinueForward(t.Context())) == nil || len(replayer.ListTargets()) != 2 {
		t.Errorf("the replay stopped before %v, expected the child's read and the parent's write", replayer.ListTargets())
	}
}

func TestUndoMoveUndoesAllRepetitions(t *testing.T) {
	replayer := startPlayer(t)
	inspecttest.RequireValue(replayer.AddBreakpoint(t.Context(), `payload ^step\s0`))
	inspecttest.RequireValue(replayer.ContinueForward(t.Context()))
	requireNoError(t, replayer.RepeatMove(t.Context(), 2, replayer.StepProcess))
	requireValue(t, replayer, "count", "2")
	requireNoError(t, replayer.UndoMove(t.Context()))
	requireValue(t, replayer, "count", "0")
}

// alternatingScript has two processes that take turns to write "step".
const alternatingScript = `import os
requests, replies = os.pipe(), os.pipe()
if os.fork() == 0:
    for _ in range(2): os.read(requests[0], 1); os.write(1, b"step"); os.write(replies[1], b"x")
    os._exit(0)
for _ in range(2): os.write(1, b"step"); os.write(requests[1], b"x"); os.read(replies[0], 1)
os.wait()`

func TestFleetStepsVisitEveryAccessWhateverTheWallClock(t *testing.T) {
	recorded, _ := shimtest.Record(t, "/usr/bin/python3", "-I", "-S", "-c", alternatingScript)
	for _, log := range []event.Log{recorded, steppedLog{recorded}} {
		replayer := openPlayer(t, log)
		inspecttest.RequireValue(replayer.AddBreakpoint(t.Context(), "payload ^step"))
		var expected, forward, backward []causal.AccessID
		for inspecttest.RequireValue(replayer.ContinueForward(t.Context())) != nil {
			expected = append(expected, replayer.ListTargets()...)
		}
		requireNoError(t, replayer.RestartReplay(t.Context()))
		for inspecttest.RequireValue(replayer.ContinueForward(t.Context())); replayer.HasLiveProcess() && len(forward) < 100; requireNoError(t, replayer.StepFleet(t.Context())) {
			forward = append(forward, replayer.ListTargets()...)
		}
		for !slices.Contains(backward, expected[0]) && len(backward) < 100 && replayer.StepFleetBack(t.Context(), 1) == nil {
			backward = slices.Concat(replayer.ListTargets(), backward)
		}
		for direction, stops := range map[string][]causal.AccessID{"forward": forward, "backward": backward} {
			if writes := slices.DeleteFunc(slices.Clone(stops), func(id causal.AccessID) bool { return !slices.Contains(expected, id) }); !slices.Equal(writes, expected) {
				t.Errorf("the %s stops of a %T are %v, expected %v among them", direction, log, stops, expected)
			}
		}
	}
}
