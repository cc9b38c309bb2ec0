package trailer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/storerpc"
)

func newWorkers(coreCounts ...int) (workers []storerpc.Worker) {
	for index, coreCount := range coreCounts {
		workers = append(workers, storerpc.Worker{Address: fmt.Sprint("w:", index), CoreCount: coreCount, IsTrailing: true})
	}
	return workers
}

// findOwners requires that exactly one worker has each of 3,000 scripts on 500 hosts.
func findOwners(t *testing.T, workers []storerpc.Worker) (owners []string) {
	run := recording.LongRun{Name: "run", StreamSizes: map[string]uint64{}}
	for host := range 500 {
		run.StreamSizes[fmt.Sprint(host)] = 1
	}
	owners = make([]string, 3000)
	for _, worker := range workers {
		share, isMember := findShare(worker.Address, workers, &run)
		for script := range owners {
			hash := sha256.Sum256(fmt.Append(nil, script))
			if isMember && share.HasScript(event.ScriptID(hash[:])) {
				owners[script] += worker.Address
			}
		}
	}
	if index := slices.IndexFunc(owners, func(owner string) bool { return len(owner) != len("w:0") }); index >= 0 {
		t.Fatalf("script %d has the owners %q", index, owners[index])
	}
	return owners
}

func TestWorkersShareScriptsByTheirCoresAndTakeOver(t *testing.T) {
	workers := newWorkers(8, 8, 16, 8)
	before, counts := findOwners(t, workers), map[string]int{}
	workers[1].IsTrailing = false
	for script, owner := range findOwners(t, workers) {
		if counts[before[script]]++; owner == "w:1" || owner != before[script] && before[script] != "w:1" {
			t.Fatalf("script %d has moved from %s to %s", script, before[script], owner)
		}
	}
	for _, worker := range workers {
		if count, expected := counts[worker.Address], 75*worker.CoreCount; count < expected*9/10 || count > expected*11/10 {
			t.Errorf("%+v has %d scripts, expected about %d", worker, count, expected)
		}
	}
}

// simulateNodes returns the number of jobs of each of three nodes, which list a run of one host every 15 s for an hour.
// With stopsFirstNode, the node that has run the most jobs after half an hour goes down.
func simulateNodes(name string, growthPerSecond uint64, stopsFirstNode bool) []int {
	workers, jobCounts := newWorkers(8, 8, 8), make([]int, 3)
	schedules := []*schedule{newSchedule(time.Minute), newSchedule(time.Minute), newSchedule(time.Minute)}
	for elapsed := time.Duration(0); elapsed < time.Hour; elapsed += 15 * time.Second {
		if stopsFirstNode && elapsed == 30*time.Minute {
			workers[slices.Index(jobCounts, slices.Max(jobCounts))].IsTrailing = false
		}
		sizes := map[string]uint64{"stream": growthPerSecond * uint64(elapsed.Seconds())}
		for node, runs := range schedules {
			runs.observeRuns([]recording.LongRun{{Name: name, StreamSizes: sizes}}, workers[node].Address, workers,
				time.Time{}.Add(elapsed))
			if runs.takeRun(time.Time{}.Add(elapsed)) != nil {
				jobCounts[node]++
			}
		}
	}
	return slices.Sorted(slices.Values(jobCounts))
}

func TestOneNodeTrailsASmallRunUntilItStops(t *testing.T) {
	for seed := range 50 {
		if counts := simulateNodes(fmt.Sprint(seed), minStreamGrowth/8, false); counts[2] < 59 || counts[1] > 0 {
			t.Errorf("seed %d: the nodes ran %v jobs, expected all on one", seed, counts)
		}
		if counts := simulateNodes(fmt.Sprint(seed), minStreamGrowth/8, true); counts[1] < 29 || counts[0] > 0 {
			t.Errorf("seed %d: the nodes ran %v jobs, expected another to take over", seed, counts)
		}
	}
	if counts := simulateNodes("run", 1, false); counts[2] > 0 {
		t.Errorf("the nodes ran %v jobs for a run that hardly grows, expected none", counts)
	}
	if counts := simulateNodes("run", bytesPerMember, false); counts[0] < 59 {
		t.Errorf("the nodes ran %v jobs for a busy host, expected all to take part", counts)
	}
}

func TestFailedJobIsRepeatedWithoutGrowth(t *testing.T) {
	runs, start := newSchedule(time.Minute), time.Time{}
	runs.observeRuns([]recording.LongRun{{Name: "run", StreamSizes: map[string]uint64{"stream": minStreamGrowth}}},
		"", nil, start)
	requireRun := func(elapsed time.Duration, expected bool) {
		t.Helper()
		if isFound := runs.takeRun(start.Add(elapsed)) != nil; isFound != expected {
			t.Fatalf("after %v takeRun returned %t, expected %t", elapsed, isFound, expected)
		}
	}
	requireRun(2*time.Minute, true)
	runs.repeatLater("run", start.Add(5*time.Minute))
	requireRun(4*time.Minute, false)
	requireRun(5*time.Minute, true)
	requireRun(time.Hour, false)
}

func TestNodeLeavesItsShareAfterTwoFailuresOrOneHungJob(t *testing.T) {
	for name, test := range map[string]struct {
		runJob           func(ctx context.Context) error
		expectedJobCount int
	}{
		"failure": {func(context.Context) error { return errors.New("failure") }, maxFailureCount},
		"hang":    {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := &Service{Logger: slog.New(slog.DiscardHandler), Interval: time.Minute,
				RunJob: func(ctx context.Context, _ Request) (Outcome, error) { return Outcome{}, test.runJob(ctx) }}
			runs := newSchedule(time.Minute)
			runs.observeRuns([]recording.LongRun{{Name: "run"}}, "", nil, time.Now())
			for jobCount := 1; jobCount <= test.expectedJobCount; jobCount++ {
				_, err := service.trailRun(t.Context(), runs, runs.runs["run"])
				if err == nil || service.IsWorking() != (jobCount < test.expectedJobCount) {
					t.Fatalf("%s: job %d ended with %v, and IsWorking is %t", name, jobCount, err, service.IsWorking())
				}
			}
			if time.Sleep(absenceFactor*time.Minute + time.Second); !service.IsWorking() {
				t.Errorf("%s: the node does not return after %d intervals", name, absenceFactor)
			}
		})
	}
}
