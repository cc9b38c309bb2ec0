package retention

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

func TestRunThatOverlappedAFailureIsKeptAndReleasedWithIt(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	f.saveScript("earlier", "job", 0, -3*time.Hour, "10.0.0.9:6379")
	f.advanceClocks(3 * time.Hour)
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379", "10.0.0.53:53")
	f.saveScript("writer", "job", 0, 0, "10.0.0.9:6379")
	f.saveScript("slow-clock", "job", 0, -100*time.Hour, "10.0.0.9:6379")
	f.saveScript("unrelated", "job", 0, 0, "10.0.0.8:6379", "10.0.0.53:53")
	statuses, err := ListRuns(f.ctx, catalog, recording.Filter{RunPattern: "writer"})
	requireNoError(t, err)
	requireEqual(t, "what keeps the run, and its expiry time", []any{statuses[0].KeptFor, statuses[0].ExpiryTime}, []any{[]string{"failed"}, time.Time{}})
	f.expireRuns()
	f.requireRuns("failed", "slow-clock", "writer")
	requireNoError(t, catalog.RemoveRun(f.ctx, "failed", false))
	f.runMaintenance()
	f.requireRuns()
}

func TestNeighborsAreBoundedAndPreferARarePeer(t *testing.T) {
	newRun := func(name string, endOffset time.Duration, peers ...string) subject {
		summary := recording.Summary{StartTime: eventtest.StartTime, EndTime: recordingtest.EndTime.Add(endOffset), HasSucceeded: true, Peers: peers}
		return subject{RunStatus: &recording.RunStatus{Name: name, Summary: summary}}
	}
	failed := newRun("failed", 0, "10.0.0.9:5432", "10.1.0.1:22", "127.0.0.1:6379", "/var/run/nscd/socket")
	failed.HasSucceeded, failed.HasFailed = false, true
	runs := []subject{failed, newRun("device", time.Hour, "10.1.0.1:161"), newRun("other service", 0, "127.0.0.1:6380", "/var/run/nscd/socket")}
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
