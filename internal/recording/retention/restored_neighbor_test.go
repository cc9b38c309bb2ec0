package retention

import (
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// The runs are as one of three groups has them after its restore, while the others are empty.
func TestRestoredRunsWaitForTheOtherGroups(t *testing.T) {
	f := startGroups(t, 3, disableArchive)
	for _, name := range []string{"complete", "held", "unwitnessed"} {
		f.saveScript(name, "job", 0, 0)
	}
	for _, name := range []string{"complete", "held"} {
		run, err := f.client.GetRun(f.ctx, name)
		requireNoError(t, err)
		requireNoError(t, f.client.SaveStreamMarkers(f.ctx, run.Streams, func(string) bool { return false }))
	}
	_, err := f.newCatalog().SaveHolds(f.ctx, "held", []recording.Hold{{Owner: []byte("failed"), Intervals: []recording.Interval{{}}}})
	requireNoError(t, err)
	f.expireRuns()
	f.requireRuns("held", "unwitnessed")
	for _, maintainer := range f.maintainers {
		maintainer.getTime = func() time.Time { return time.Now().Add(maxRestoreDuration) }
	}
	f.runMaintenance()
	f.requireRuns()
}

func TestEarlierStartsOfAKnownRunPostponeItsExpiry(t *testing.T) {
	m, now := startGroups(t, 3).maintainers[0], time.Now()
	m.getTime = func() time.Time { return now }
	known := entry{HasStreams: true}
	known.Status.StartTime = now
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		next := known
		next.Status.StartTime = now.Add(offset)
		m.updateMinExpiryTime(&known, &next, &quorum.Run{})
		requireEqual(t, "whether the expiry is postponed for the offset "+offset.String(), next.MinExpiryTime.After(now), offset < 0)
	}
}
