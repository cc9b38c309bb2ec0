package player

import (
	"context"
	"slices"
	"testing"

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
		selected[index], log.processes[index].Key.Script[0] = index, byte(index)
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
