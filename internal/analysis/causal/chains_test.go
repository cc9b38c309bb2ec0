package causal_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

// More than 16 concurrent processes overflow the chains of a pass. The first process is omitted, so that clocks are needed.
func TestPlansWhoseChainsOverflow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*caseCount / 30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			processCount := 18 + random.IntN(50)
			log := generateThreadedFleet(random, processCount, 2, 20)
			index := openIndexWithOptions(t, log, causal.Options{WindowEventCount: []int{0, 32}[seed%2]})
			selected := random.Perm(processCount)[1:]
			for _, useInferred := range []bool{true, false} {
				newChecker(t, log, index).checkPlan(random, index, selected, useInferred)
			}
		})
	}
}

func TestSuccessiveChildrenShareChains(t *testing.T) {
	t.Parallel()
	log, indexes := generateChildren(3, 100)
	processes, index := log.ListProcesses(), openIndexWithOptions(t, log, causal.Options{})
	selected := slices.DeleteFunc(indexes, func(process int) bool { return processes[process].Script == processes[0].Script })
	newChecker(t, log, index).checkPlan(rand.New(rand.NewPCG(1, 1)), index, selected, true)
	var gateCount int
	if err := plan.StreamGates(t.Context(), index, selected, true, func(updates []plan.GateUpdate) error {
		for _, update := range updates {
			gateCount += len(update.Gates)
		}
		return nil
	}); err != nil || gateCount > 2*len(selected) {
		t.Errorf("%d processes have %d gates and the error %v, expected at most 2 each", len(selected), gateCount, err)
	}
}
