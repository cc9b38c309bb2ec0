package retention

import (
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/related"
)

// The stores report no age, as for a run that has expired since it was listed.
func TestRunOfUnknownAgeIsNotDatedByAClockThatIsAhead(t *testing.T) {
	f := startFixture(t)
	status := &recording.RunStatus{}
	status.Name, status.EndTime = "run", time.Now().AddDate(1, 0, 0)
	savedTimes := testPolicy.fetchSavedTimes(f.ctx, f.newCatalog(), []related.Entry{{RunStatus: status}})
	if savedTime, exists := savedTimes["run"]; !exists || time.Since(savedTime) < testRetention {
		t.Errorf("the saved times are %v, expected one that promises no further retention", savedTimes)
	}
}
