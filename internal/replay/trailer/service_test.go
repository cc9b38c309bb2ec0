package trailer

import (
	"testing"
	"time"

	"reprise/internal/recording"
)

// simulateNodes returns the number of jobs of each of three nodes, which list a run every 15 s for an hour.
// A node is down from its element of stopTimes on. A job saves one checkpoint.
func simulateNodes(growthPerSecond uint64, stopTimes [3]time.Duration) (jobCounts [3]int) {
	schedules := []*schedule{newSchedule(time.Minute), newSchedule(time.Minute), newSchedule(time.Minute)}
	checkpointCount := 0
	for step := range 720 {
		node, elapsed := step%3, time.Duration(step)*5*time.Second
		if elapsed >= stopTimes[node] {
			continue
		}
		sizes := map[string]uint64{"stream": growthPerSecond * uint64(elapsed.Seconds())}
		schedules[node].observeRuns([]recording.LongRun{{Name: "run", StreamSizes: sizes, CheckpointCount: checkpointCount}}, time.Time{}.Add(elapsed))
		if _, isFound := schedules[node].takeRun(time.Time{}.Add(elapsed)); isFound {
			jobCounts[node]++
			checkpointCount++
		}
	}
	return jobCounts
}

func TestOneNodeTrailsARunUntilItStops(t *testing.T) {
	const never = 2 * time.Hour
	for name, test := range map[string]struct {
		growthPerSecond uint64
		stopTimes       [3]time.Duration
		expected        [3]int
	}{
		"busy run":              {minStreamGrowth, [3]time.Duration{never, never, never}, [3]int{59, 0, 0}},
		"first node stops":      {minStreamGrowth, [3]time.Duration{30 * time.Minute, never, never}, [3]int{29, 29, 0}},
		"run that hardly grows": {1, [3]time.Duration{never, never, never}, [3]int{}},
	} {
		if actual := simulateNodes(test.growthPerSecond, test.stopTimes); actual != test.expected {
			t.Errorf("%s: the nodes ran %v jobs, expected %v", name, actual, test.expected)
		}
	}
}

func TestFailedJobIsRepeatedWithoutGrowth(t *testing.T) {
	runs, start := newSchedule(time.Minute), time.Time{}
	runs.observeRuns([]recording.LongRun{{Name: "run", StreamSizes: map[string]uint64{"stream": minStreamGrowth}}}, start)
	requireRun := func(elapsed time.Duration, expected bool) {
		t.Helper()
		if _, isFound := runs.takeRun(start.Add(elapsed)); isFound != expected {
			t.Fatalf("after %v takeRun returned %t, expected %t", elapsed, isFound, expected)
		}
	}
	requireRun(time.Minute, true)
	runs.repeatLater("run", start.Add(5*time.Minute))
	requireRun(4*time.Minute, false)
	requireRun(5*time.Minute, true)
	requireRun(time.Hour, false)
}
