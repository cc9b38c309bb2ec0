package retention

import (
	"testing"

	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

// The removal saw the script's end before the agent had the confirmation.
func TestCombinationDoesNotKeepARepeatedEnd(t *testing.T) {
	f := startFixture(t)
	script := f.SaveRun("job-removed", 1)
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "job-removed", false))
	stream := &recordingtest.StreamBuilder{Name: "second"}
	f.SaveStream("job-removed", stream.AddScript(script).AddEvents(script, 10, len(script.Events), 10))
	_, err := f.newCatalog().CombineRuns(f.ctx, "alone", recording.Filter{RunPattern: "job-*"})
	requireError(t, err, `run "job-removed" has been removed`)

	f.saveScript("job-bad", "bad", 1, 0)
	requireEqual(t, "combined runs", f.combineRuns("incident", "job-*").Runs, []string{"job-bad"})
	f.runMaintenance()
	requireEqual(t, "objects of the removed run", f.countObjects()["job-removed"], 0)
}
