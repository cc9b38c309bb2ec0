package retention

import (
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// The listing has seen only the copy of a store that fetched it a second ago, since an expiry had removed the two old ones.
func TestLastCopyOfAnExpiringRunPromisesNoRetention(t *testing.T) {
	f := startFixture(t)
	l := &listing{catalog: f.newCatalog()}
	l.MinimumRetention = testRetention
	var run recording.RunStatus
	run.Name, run.EndTime = "expired", time.Now().AddDate(1, 0, 0)
	run.ListedAges = quorum.StreamAges{
		Time: time.Now(), IsComplete: true,
		Saved: map[string]time.Duration{"first": 0}, Highest: map[string]time.Duration{"first": time.Second},
	}
	if age := time.Since(l.getSavedTime(f.ctx, &run)); age < testRetention {
		t.Fatalf("the listed age is %v, expected at least %v", age, testRetention)
	}
}
