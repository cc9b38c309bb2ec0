package trailer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/recording"
)

// simulateNodes returns the number of jobs of each of three nodes, which list a run at the same instants, every 15 s for an hour.
// A job saves one checkpoint. With stopsFirstNode, the node that has run the most jobs after half an hour goes down.
func simulateNodes(seed, growthPerSecond uint64, stopsFirstNode bool) (jobCounts []int) {
	var schedules []*schedule
	for node := range uint64(3) {
		schedules, jobCounts = append(schedules, newSchedule(time.Minute, rand.New(rand.NewPCG(seed, node)))), append(jobCounts, 0)
	}
	checkpointCount := 0
	for elapsed := time.Duration(0); elapsed < time.Hour; elapsed += 15 * time.Second {
		if stopsFirstNode && elapsed == 30*time.Minute {
			schedules[slices.Index(jobCounts, slices.Max(jobCounts))] = nil
		}
		listed := []recording.LongRun{{Name: "run", CheckpointCount: checkpointCount,
			StreamSizes: map[string]uint64{"stream": growthPerSecond * uint64(elapsed.Seconds())}}}
		for node, runs := range schedules {
			if runs == nil {
				continue
			}
			runs.observeRuns(listed, time.Time{}.Add(elapsed))
			if name, isFound := runs.takeRun(time.Time{}.Add(elapsed)); isFound {
				runs.countSavedObjects(name, 1)
				jobCounts[node]++
				checkpointCount++
			}
		}
	}
	return slices.Sorted(slices.Values(jobCounts))
}

func TestOneNodeTrailsARunUntilItStops(t *testing.T) {
	for seed := range uint64(50) {
		if counts := simulateNodes(seed, minStreamGrowth, false); counts[2] < 50 || counts[1] > 5 {
			t.Errorf("seed %d: the nodes ran %v jobs, expected nearly all on one", seed, counts)
		}
		if counts := simulateNodes(seed, minStreamGrowth, true); counts[1] < 20 || counts[0] > 8 {
			t.Errorf("seed %d: the nodes ran %v jobs, expected another to take over", seed, counts)
		}
	}
	if counts := simulateNodes(0, 1, false); counts[2] > 0 {
		t.Errorf("the nodes ran %v jobs for a run that hardly grows, expected none", counts)
	}
}

func TestFailedJobIsRepeatedWithoutGrowth(t *testing.T) {
	runs, start := newSchedule(time.Minute, rand.New(rand.NewPCG(0, 0))), time.Time{}
	runs.observeRuns([]recording.LongRun{{Name: "run", StreamSizes: map[string]uint64{"stream": minStreamGrowth}}}, start)
	requireRun := func(elapsed time.Duration, expected bool) {
		t.Helper()
		if _, isFound := runs.takeRun(start.Add(elapsed)); isFound != expected {
			t.Fatalf("after %v takeRun returned %t, expected %t", elapsed, isFound, expected)
		}
	}
	requireRun(2*time.Minute, true)
	runs.repeatLater("run", start.Add(5*time.Minute))
	requireRun(4*time.Minute, false)
	requireRun(5*time.Minute, true)
	requireRun(time.Hour, false)
}
