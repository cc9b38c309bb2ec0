package retention

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/related"
)

// addBurst indexes count runs that use one database within 5 s. Of each six, one is running and one has lost its host.
func addBurst(current *index, count int) (passed []*entry, subjects []related.Entry) {
	for index := range count {
		endTime := recordingtest.EndTime.Add(5 * time.Second * time.Duration(index) / time.Duration(count))
		known := &entry{HasSummary: true, Status: recording.RunStatus{Name: fmt.Sprint("run", index)}}
		known.Status.Summary = recording.Summary{
			StartTime: endTime.Add(-20 * time.Second), EndTime: endTime, Peers: []string{"10.0.0.9:5432"},
			IsRunning: index%6 == 0, HasLostHost: index%6 == 1, IsIncomplete: index%6 <= 1, HasSucceeded: index%6 > 1,
		}
		current.replaceEntry(known.Status.Name, nil, known)
		if subjects = append(subjects, known.getSubject()); known.Status.HasSucceeded {
			passed = append(passed, known)
		}
	}
	return passed, subjects
}

func TestCachedRankingsFollowTheChangesOfABurst(t *testing.T) {
	current := newEmptyIndex(nil, testPolicy)
	passed, subjects := addBurst(current, 300)
	requireSameNeighbors := func() {
		t.Helper()
		var actual []string
		isNeighbor := testPolicy.findNeighbors(subjects)
		for _, known := range passed {
			if len(current.findRetainingFailures(known)) > 0 {
				actual = append(actual, known.Status.Name)
			}
		}
		maps.DeleteFunc(isNeighbor, func(name string, _ bool) bool { return current.findEntry(name).isFailure() })
		requireEqual(t, "neighbors", slices.Sorted(slices.Values(actual)), slices.Sorted(maps.Keys(isNeighbor)))
	}
	requireSameNeighbors()

	// Both are in seconds that the caches already have, and only the new failure selects the new run.
	for _, hasFailed := range []bool{false, true} {
		endTime := recordingtest.EndTime.Add(-10 * time.Second)
		known := &entry{HasSummary: true, SubjectTime: time.Now()}
		known.Status = recording.RunStatus{Name: fmt.Sprint("late-", hasFailed), Summary: recording.Summary{
			StartTime: endTime.Add(-20 * time.Second), EndTime: endTime, Peers: []string{"10.1.0.1:22"},
			HasFailed: hasFailed, HasSucceeded: !hasFailed,
		}}
		current.replaceEntry(known.Status.Name, nil, known)
		if subjects = append(subjects, known.getSubject()); !hasFailed {
			passed = append(passed, known)
		}
		requireSameNeighbors()
	}
	failures := current.findRetainingFailures(passed[len(passed)-1])
	if !slices.ContainsFunc(failures, func(f *failure) bool { return f.owner.Name == "late-true" }) {
		t.Errorf("none of the %d failures that retain the late run is the one that used its device", len(failures))
	}
}

func TestPassWithoutBudgetLeavesExpiriesToTheNext(t *testing.T) {
	f := startFixture(t)
	f.saveScript("passed", "job", 0, 0)
	f.runMaintenance()
	f.advanceClocks(testRetention + time.Hour)
	for range 5 {
		for _, maintainer := range f.maintainers {
			maintainer.index.Load().relations.totalDuration = 2 * maxRelationDuration
			_, err := maintainer.runPass(f.ctx)
			requireNoError(t, err)
		}
	}
	f.requireRuns("passed")
	f.runMaintenance()
	f.requireRuns()
}

// BenchmarkBurst asks once for the failures that retain each passing run.
func BenchmarkBurst(b *testing.B) {
	for _, count := range []int{1250, 2500, 5000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				current := newEmptyIndex(nil, policy{retention: 72 * time.Hour})
				passed, _ := addBurst(current, count)
				for _, known := range passed {
					current.findRetainingFailures(known)
				}
			}
		})
	}
}
