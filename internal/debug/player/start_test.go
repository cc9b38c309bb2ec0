package player

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/debug/timeline"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// repeatedLog is a run in which one script without children ran many times.
type repeatedLog struct {
	event.Log
	processes []event.Process
}

func (l repeatedLog) ListProcesses() []event.Process { return l.processes }

func (l repeatedLog) OpenEvents(ctx context.Context, _ int) (event.Reader, error) {
	return l.Log.OpenEvents(ctx, 0)
}

func TestContinueStartsScriptsInBatches(t *testing.T) {
	const scriptCount, maxLiveCount = 250, 64
	recorded, _ := shimtest.Record(t, "/bin/sh", "-c", "echo start; i=0; while [ $i -lt 20000 ]; do i=$((i+1)); done; echo end")
	log, selected := repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), scriptCount)}, make([]int, scriptCount)
	for index := range selected {
		script := *log.processes[index].Script
		script.BootID = strconv.Itoa(index) // unrelated clocks, so that the output appears as it is written
		selected[index], log.processes[index].Key.Script[0], log.processes[index].Script = index, byte(index), &script
	}
	replayer := inspecttest.RequireValue(New(t.Context(), timeline.New(inspecttest.NewAnalyzer(t, log)), selected))
	defer replayer.Close()
	counts := map[string]int{}
	replayer.OnOutput = func(scriptIndex int, _ descriptor.Stream, content []byte) error {
		if counts[string(content)]++; scriptIndex-counts["end\n"] >= maxLiveCount && !t.Failed() {
			t.Errorf("script %d runs after the lines %v, expected at most %d scripts at once", scriptIndex, counts, maxLiveCount)
		}
		return nil
	}
	if inspecttest.RequireValue(replayer.ContinueForward(t.Context())); counts["end\n"] != scriptCount {
		t.Errorf("the lines are %v, expected %d of each", counts, scriptCount)
	}
}

// skewedLog has two hosts. The scripts of the second run a minute later, and its wall clock is an hour behind.
type skewedLog struct {
	repeatedLog
	startTime int64
}

func (l skewedLog) ListClockSamples(bootID string) []event.ClockSample {
	sample := event.ClockSample{Monotonic: l.startTime, Realtime: int64(24 * time.Hour), Reference: "store"}
	if bootID == "second" {
		sample.Offset, sample.Realtime = int64(time.Minute), sample.Realtime+int64(time.Minute-time.Hour)
	}
	return []event.ClockSample{sample}
}

func TestBreakpointHoldsALaterScriptWhoseWallClockIsBehind(t *testing.T) {
	recorded, _ := shimtest.Record(t, "/bin/echo", "line")
	log := skewedLog{repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), 2)}, recorded.Events[0][0].Time}
	second := *log.processes[1].Script
	second.BootID, log.processes[1].Script, log.processes[1].Key.Script[0], log.processes[1].Name = "second", &second, 1, "second"
	replayer := inspecttest.RequireValue(New(t.Context(), timeline.New(inspecttest.NewAnalyzer(t, log)), []int{0, 1}))
	defer replayer.Close()
	inspecttest.RequireValue(replayer.AddBreakpoint(t.Context(), "payload ^line in "+log.processes[0].Name))
	if inspecttest.RequireValue(replayer.ContinueForward(t.Context())) == nil || replayer.GetPosition(1).Access != 1 {
		t.Errorf("the first script %s and the second %s, expected the second before access 1", replayer.GetPosition(0).Description, replayer.GetPosition(1).Description)
	}
}
