package causal_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"reprise/internal/analysis/causal"
)

func TestFirstPeriodKeepsEveryEdgeFromALaterAccess(t *testing.T) {
	t.Parallel()
	omittedCount := 0
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 2))
		run := generateLongRun(random, 1500, nil)
		index, processes := openIndexWithOptions(t, run.Log, drawPeriodOptions(random)), run.ListProcesses()
		first := causal.AccessID{Process: 0, Number: processes[0].AccessCount / 2}
		var filter causal.EdgeFilter
		var filtered []causal.Edge
		filter.FirstPeriod, _ = index.LocateEntry(first)
		for process := range processes {
			if err := index.VisitEdgesTo(process, 0, math.MaxUint64, filter, func(edge *causal.Edge, _ uint32) (bool, error) {
				filtered = append(filtered, *edge)
				return true, nil
			}); err != nil {
				t.Fatal(err)
			}
		}
		all := listEdges(t, index)
		omittedCount += len(all) - len(filtered)
		isOther := func(edge causal.Edge) bool { return edge.From.Process != 0 || edge.From.Number < first.Number }
		actual, expected := slices.DeleteFunc(filtered, isOther), slices.DeleteFunc(all, isOther)
		if len(expected) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("seed %d: the filter keeps %d edges from %v on, expected %d", seed, len(actual), first, len(expected))
		}
	}
	if omittedCount == 0 {
		t.Error("the filter omits no edge")
	}
}
