package player

import (
	"slices"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

func TestFindConsistentCutLowersTransitively(t *testing.T) {
	gates := [][]plan.Gate{
		{{Access: 2, Phase: causal.PhaseEntry, Process: 1, EnteredAccess: 1}, {Access: 7, Phase: causal.PhaseEntry, Process: 1, EnteredAccess: 6}},
		{{Access: 5, Phase: causal.PhaseExit, Process: 2, EnteredAccess: 4}},
		nil,
	}
	for _, test := range [][2][]uint64{{{9, 9, 3}, {6, 5, 3}}, {{9, 9, 4}, {9, 9, 4}}, {{9, 0, 9}, {1, 0, 9}}} {
		if actual := findConsistentCut(gates, []int{0, 1, 2}, test[0]); !slices.Equal(actual, test[1]) {
			t.Errorf("findConsistentCut(%v) = %v, expected %v", test[0], actual, test[1])
		}
	}
}
