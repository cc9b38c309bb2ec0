package worker

import (
	"context"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func TestWorkerThatIsDownAtTheStartIsLeftOut(t *testing.T) {
	forEachMode(t, recordScripts(t, "second", "first"), func(t *testing.T, fleet *testFleet) {
		var notices []string
		fleet.Notify = func(message string) { notices = append(notices, message) }
		fleet.stopWorker[0]()
		if requireOrderedReplay(t, fleet); len(notices) != 1 || !strings.HasPrefix(notices[0], "worker "+fleet.Addresses[0]) {
			t.Errorf("the notices are %q, expected one that names %s", notices, fleet.Addresses[0])
		}
	})
}

// Each script's exit waits for that of a neighbor. If that is the next one, all must start although none has ended.
func TestWorkersStartScriptsWhenTheyAreNeeded(t *testing.T) {
	const scriptCount = 250
	logs := slices.Repeat(recordScripts(t, "line"), scriptCount)
	lastAccess := uint32(logs.ListProcesses()[0].AccessCount)
	for _, offset := range []int{-1, 1} {
		forEachMode(t, logs, func(t *testing.T, fleet *testFleet) {
			updates := make([]plan.GateUpdate, scriptCount)
			fleet.Replay.Selected = nil
			for index := range updates {
				fleet.Replay.Selected, updates[index] = append(fleet.Replay.Selected, index), plan.GateUpdate{Process: index, CoveredCount: plan.AllCovered}
				if neighbor := index + offset; neighbor >= 0 && neighbor < scriptCount {
					updates[index].Gates = []plan.Gate{{Access: lastAccess, Phase: causal.PhaseEntry, Process: int32(neighbor), EnteredAccess: lastAccess}}
				}
			}
			fleet.Replay.StreamGates = func(_ context.Context, deliver func([]plan.GateUpdate) error) error { return deliver(updates) }
			liveCount, maxLiveCount := 0, 0
			fleet.Replay.Observe = func(_ int, e *event.Event) error {
				if e.Kind == event.KindEntry && e.Access == 1 {
					liveCount, maxLiveCount = liveCount+1, max(maxLiveCount, liveCount+1)
				} else if e.Access == uint64(lastAccess) {
					liveCount--
				}
				return nil
			}
			result, err := NewCoordinator(fleet.Options).Run(t.Context())
			requireNoError(t, err)
			if result.Status != replay.StatusReproduced || offset < 0 && !fleet.Replay.RunsAhead && maxLiveCount > 2*64 {
				t.Errorf("with offset %d the status is %v, and %d scripts were alive at once", offset, result.Status, maxLiveCount)
			}
		})
	}
}
