package causal_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// generateChildren returns scripts that each wait for childCount children in turn.
func generateChildren(scriptCount, childCount int) (log *eventtest.Log, indexes []int) {
	log = eventtest.NewLog()
	var scripts []*eventtest.Process
	for index := range scriptCount {
		scripts = append(scripts, log.AddScript(fmt.Sprint("p", index), "10.0.0.1"))
	}
	var endTime int64
	for range childCount {
		for _, script := range scripts {
			endTime = script.WaitChild(script.ForkChild().ExitProcess(0)).Events[len(script.Events)-1].Time
		}
	}
	log.AddClockSample("10.0.0.1", event.ClockSample{Monotonic: endTime})
	for index := range log.ListProcesses() {
		indexes = append(indexes, index)
	}
	return log, indexes
}

func TestBoundaryGatesAreLinearInTheNumberOfChildren(t *testing.T) {
	log, selected := generateChildren(2, 500)
	index := openIndexWithOptions(t, log, causal.Options{Periods: causal.PeriodOptions{Step: time.Second, Margin: 160 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}})
	gatePlan, err := plan.BuildPlan(t.Context(), index, selected, true)
	if err != nil || len(index.ListPeriods()) < 3 {
		t.Fatalf("the index has %d periods and the plan the error %v, expected 3 or more and none", len(index.ListPeriods()), err)
	}
	if gateCount := len(slices.Concat(gatePlan.Gates...)); gateCount > 3*len(selected) {
		t.Errorf("%d processes have %d gates, expected at most 3 each", len(selected), gateCount)
	}
	c := newChecker(t, log, index)
	c.checkGates(rand.New(rand.NewPCG(1, 1)), gatePlan, selected, true)
}
