package worker

import (
	"context"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
)

// The write of script 1 follows the Entry of that of script 0, whose Exit waits for it, as at a full pipe.
func TestOutputPrecedesWhatFollowsTheEntryOfItsWrite(t *testing.T) {
	logs := recordScripts(t, "first", "second")
	events := logs[0].Events[0]
	write := uint32(events[slices.IndexFunc(events, func(e event.Event) bool { return e.Call == unix.SYS_WRITE })].Access)
	forEachMode(t, logs, func(t *testing.T, fleet *testFleet) {
		fleet.Replay.StreamGates = func(_ context.Context, deliver func([]plan.GateUpdate) error) error {
			return deliver([]plan.GateUpdate{
				{Process: 0, CoveredCount: plan.AllCovered,
					Gates: []plan.Gate{{Access: write, Phase: causal.PhaseExit, Process: 1, EnteredAccess: write + 1}}},
				{Process: 1, CoveredCount: plan.AllCovered, Gates: []plan.Gate{{Access: write, EnteredAccess: write}}},
			})
		}
		_, err := NewCoordinator(fleet.Options).Run(t.Context())
		if printed := fleet.output.String(); err != nil || printed != "first\nsecond\n" {
			t.Errorf("the output is %q, and the error %v", printed, err)
		}
	})
}
