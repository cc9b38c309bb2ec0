package player_test

import (
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
)

// skewedLog puts process 1 on a second host, whose wall clock is ahead by skew. Both hosts have measured one store,
// by whose clock that process ran later by delay. That fixes the order of the processes, however they were scheduled.
type skewedLog struct {
	*shimtest.Log
	delay, skew time.Duration
}

func (l skewedLog) ListProcesses() []event.Process {
	processes := slices.Clone(l.Log.ListProcesses())
	processes[1].Script = new(*processes[1].Script)
	processes[1].Script.BootID = "second"
	return processes
}

func (l skewedLog) ListClockSamples(bootID string) []event.ClockSample {
	monotonic := l.Events[1][0].Time
	sample := event.ClockSample{Monotonic: monotonic, Realtime: monotonic + int64(24*time.Hour), Reference: "store", ErrorBound: 1}
	if bootID == "second" {
		sample.Offset, sample.Realtime = int64(l.delay), sample.Realtime+int64(l.delay+l.skew)
	}
	return []event.ClockSample{sample}
}

// biasedLog adds bias to the second host's measurement of the store, within its error bound, as an asymmetric path does.
type biasedLog struct {
	skewedLog
	bias time.Duration
}

func (l biasedLog) ListClockSamples(bootID string) []event.ClockSample {
	samples := l.skewedLog.ListClockSamples(bootID)
	if bootID == "second" {
		samples[0].Offset += int64(l.bias)
		samples[0].ErrorBound += int64(l.bias.Abs())
	}
	return samples
}

// listStopPositions returns the position of both processes after each move among the writes of one, and then of the other.
func listStopPositions(t *testing.T, log event.Log) (positions []string) {
	replayer, ctx := openPlayer(t, log), t.Context()
	addPositions := func(err error) {
		requireNoError(t, err)
		positions = append(positions, replayer.GetPosition(0).Description+", "+replayer.GetPosition(1).Description)
	}
	for _, condition := range []string{"payload ^step.parent", "payload ^step.child"} {
		inspecttest.RequireValue(replayer.AddBreakpoint(ctx, condition))
		_, err := replayer.ContinueForward(ctx)
		addPositions(err)
		first := replayer.ListTargets()[0]
		addPositions(replayer.StepFleet(ctx))
		requireNoError(t, replayer.RunToEnd(ctx))
		_, err = replayer.ContinueBack(ctx)
		addPositions(err)
		addPositions(replayer.StepFleetBack(ctx, 1))
		requireNoError(t, replayer.RunToEnd(ctx))
		addPositions(replayer.SeekAccess(ctx, first))
		requireNoError(t, replayer.RestartReplay(ctx))
		addPositions(replayer.SeekAccess(ctx, first))
		requireNoError(t, replayer.RestartReplay(ctx))
		requireNoError(t, replayer.DeleteBreakpoint(0))
	}
	return positions
}

func TestStopsDoNotDependOnWallClocks(t *testing.T) {
	recorded, _ := shimtest.Record(t, "/usr/bin/python3", "-I", "-S", "-c", `import os
is_child = os.fork() == 0
descriptor = os.open(os.devnull, os.O_WRONLY)
for _ in range(3): os.write(descriptor, b"step child" if is_child else b"step parent")
os._exit(0) if is_child else os.wait()`)
	for name, logs := range map[string][2]event.Log{
		"step back": {recorded, steppedLog{recorded}},
		"slow host": {skewedLog{recorded, time.Minute, 0}, skewedLog{recorded, time.Minute, -time.Hour}},
		"fast host": {skewedLog{recorded, -time.Minute, 0}, skewedLog{recorded, -time.Minute, time.Hour}},

		"slow uplink":   {skewedLog{recorded, -time.Second, 0}, biasedLog{skewedLog{recorded, -time.Second, 0}, 4 * time.Second}},
		"slow downlink": {skewedLog{recorded, time.Second, 0}, biasedLog{skewedLog{recorded, time.Second, 0}, -4 * time.Second}},
		"fast host with slow uplink": {
			skewedLog{recorded, -time.Minute, 0}, biasedLog{skewedLog{recorded, -time.Minute, time.Hour}, 4 * time.Second},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if expected, actual := listStopPositions(t, logs[0]), listStopPositions(t, logs[1]); !slices.Equal(actual, expected) {
				t.Errorf("the positions are\n%q, expected those with correct clocks:\n%q", actual, expected)
			}
		})
	}
}
