package neighbors

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/lifetimes"
	"reprise/internal/recording/recordingtest"
)

const testRetention = 72 * time.Hour

func requireEqual[T any](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is\n%+v, expected\n%+v", description, actual, expected)
	}
}

// findNeighbors returns the names of the runs that a failure among runs selects.
func (p policy) findNeighbors(runs []lifetimes.Entry) map[string]bool {
	isNeighbor, source := map[string]bool{}, lifetimes.NewMemoryIndex(runs)
	for _, run := range slices.DeleteFunc(slices.Clone(runs), func(run lifetimes.Entry) bool { return !hasFailures(run.RunStatus) }) {
		for _, f := range p.listFailures(run) {
			for _, name := range f.listNeighbors(source) {
				isNeighbor[name] = true
			}
		}
	}
	return isNeighbor
}

func TestNeighborsAreBoundedAndPreferARarePeer(t *testing.T) {
	newRun := func(name string, endOffset time.Duration, peers ...string) lifetimes.Entry {
		summary := recording.Summary{StartTime: eventtest.StartTime, EndTime: recordingtest.EndTime.Add(endOffset), HasSucceeded: true, Peers: peers}
		return lifetimes.Entry{RunStatus: &recording.RunStatus{Name: name, Summary: summary}}
	}
	failed := newRun("failed", 0, "10.0.0.9:5432", "10.1.0.1:22", "127.0.0.1:6379", "/var/run/nscd/socket")
	failed.HasSucceeded, failed.HasFailed = false, true
	runs := []lifetimes.Entry{failed, newRun("device", time.Hour, "10.1.0.1:161"),
		newRun("other service", 0, "127.0.0.1:6380", "/var/run/nscd/socket")}
	expected := []string{"device"}
	for index := range 3 * maxNeighborCount {
		if runs = append(runs, newRun(fmt.Sprintf("run%03d", index), time.Duration(index)*time.Second, "10.0.0.9:5432")); index < maxNeighborCount-1 {
			expected = append(expected, runs[len(runs)-1].Name)
		}
	}
	requireEqual(t, "neighbors", slices.Sorted(maps.Keys(policy{testRetention}.findNeighbors(runs))), expected)

	failed.HasFailed, failed.IsRunning = false, true
	requireEqual(t, "neighbors of a run that may still fail", slices.Sorted(maps.Keys(policy{testRetention}.findNeighbors(runs[:3]))), expected[:1])
}

func TestNeighborLimitAppliesToEachFailedStartAndSparesReusedNames(t *testing.T) {
	newRun := func(name string, startHour, endHour int) lifetimes.Entry {
		return lifetimes.Entry{RunStatus: &recording.RunStatus{Name: name, Summary: recording.Summary{
			StartTime: eventtest.StartTime.Add(time.Duration(startHour) * time.Hour), EndTime: eventtest.StartTime.Add(time.Duration(endHour) * time.Hour),
			HasSucceeded: true, HasRepeatedScript: startHour != endHour, Peers: []string{"10.0.0.9:5432"},
		}}}
	}
	failed := newRun("failed", 0, 10)
	failed.HasSucceeded, failed.HasFailed = false, true
	failed.Failures = []recording.Interval{{Start: failed.StartTime, End: failed.StartTime}, {Start: failed.EndTime, End: failed.EndTime}}
	runs := []lifetimes.Entry{failed, newRun("cron", -100, 100)}
	for index := range maxNeighborCount {
		runs = append(runs, newRun(fmt.Sprint("early", index), 0, 0), newRun(fmt.Sprint("late", index), 10, 10))
	}
	requireEqual(t, "neighbor count", len(policy{testRetention}.findNeighbors(runs)), len(runs)-1)
}
