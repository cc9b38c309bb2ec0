package replay_test

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// The write of script 1 follows the Entry of that of script 0, whose Exit waits for it, as at a full pipe.
func TestOutputPrecedesWhatFollowsTheEntryOfItsWrite(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "x"`)
	events := log.Events[0]
	write := uint32(events[slices.IndexFunc(events, func(e event.Event) bool { return e.Call == unix.SYS_WRITE })].Access)
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Log, options.Selected = repeatedLog{log, slices.Repeat(log.ListProcesses(), 2)}, []int{0, 1}
		options.Plan = &plan.Plan{Gates: [][]plan.Gate{
			{{Access: write, Phase: causal.PhaseExit, Process: 1, EnteredAccess: write + 1}}, {{Access: write, EnteredAccess: write}},
		}}
		var writers []int
		options.WriteOutput = func(script int, _ descriptor.Stream, _ []byte) error {
			writers = append(writers, script)
			return nil
		}
		requireStates(t, options, replay.StateEnded, replay.StateEnded)
		if !slices.Equal(writers, []int{0, 1}) {
			t.Errorf("the scripts wrote in the order %v, expected 0 and 1", writers)
		}
	})
}
