package replay_test

import (
	"slices"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/descriptor"
	"reprise/internal/replay"
)

// The edge into an input, such as a stat, holds the Exit of the next access.
func TestOutputFollowsTheGateAtTheExitOfItsWrite(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "x"`)
	write := uint32(listWrites(log)[0].Access)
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
		if !slices.Equal(writers, []int{1, 0}) {
			t.Errorf("the scripts wrote in the order %v, expected 1 and 0", writers)
		}
	})
}
