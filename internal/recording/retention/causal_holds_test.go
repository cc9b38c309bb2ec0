package retention

import (
	"context"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

// addCausalHold makes the run "failed" hold the run name, whose script has ended at recordingtest.EndTime plus offset.
func (f *fixture) addCausalHold(name string, offset time.Duration) {
	f.t.Helper()
	endTime := recordingtest.EndTime.Add(offset)
	requireNoError(f.t, f.newCatalog().AddHolds(f.ctx, name, []recording.Hold{{
		Owner: []byte("failed"), OwnerEndTime: recordingtest.EndTime, IsCausal: true,
		Intervals: []recording.Interval{{Start: endTime.Add(-time.Second), End: endTime}},
	}}))
}

func TestCausalHoldLastsAsLongAsTheFailure(t *testing.T) {
	f := startFixture(t)
	f.saveScript("writer", "job", 0, -time.Hour, databasePeer)
	f.saveScript("bystander", "job", 0, -time.Hour, databasePeer)
	f.saveScript("failed", "job", 1, 0, devicePeer)
	f.addCausalHold("writer", -time.Hour)
	requireEqual(t, "kept runs", f.listKeptRuns(recording.Filter{}), []string{"writer"})
	f.expireRuns()
	f.requireRuns("failed", "writer")
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "failed", false))
	f.runMaintenance()
	f.requireRuns()
}

func TestCausalHoldsDisplaceNoNeighbor(t *testing.T) {
	f := startWithoutArchive(t)
	expected := f.savePassingRuns("device", 3, 0, devicePeer)
	f.saveScript("failed", "job", 1, 0, devicePeer, databasePeer)
	for _, name := range f.savePassingRuns("writer", maxHoldCount, -20*time.Second, databasePeer) {
		f.addCausalHold(name, -20*time.Second)
		expected = append(expected, name)
	}
	requireEqual(t, "kept runs", f.listKeptRuns(recording.Filter{}), expected)
	f.expireRuns()
	requireEqual(t, "kept runs after the expiry", f.listKeptRuns(recording.Filter{}), expected)
}

func TestExpiryWaitsForTheHoldsOfCausalSets(t *testing.T) {
	f := startFixture(t)
	runWithHoldDelay := func(delay time.Duration) {
		for _, maintainer := range f.maintainers {
			maintainer.holdClock.fetchTime = func(context.Context) time.Time { return time.Now().Add(-delay) }
		}
		f.runMaintenance()
	}
	f.saveScript("writer", "job", 0, 0, databasePeer)
	f.advanceClocks(testRetention + 10*time.Minute)
	runWithHoldDelay(time.Hour)
	f.requireRuns("writer")
	runWithHoldDelay(0)
	f.requireRuns()
}
