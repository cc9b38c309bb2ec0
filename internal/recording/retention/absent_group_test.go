package retention

import (
	"fmt"
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
)

func TestRunWithAPartInAnAbsentGroupIsNotListedAsKept(t *testing.T) {
	f := startGroups(t, 2, disableArchive, func(options *store.Options) { options.FailureLimit = 2 })
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "start", index%2, 0, true)
	}
	f.runMaintenance()
	for index := range quorum.GroupSize {
		f.StopStore(quorum.GroupSize + index)
	}
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{})
	requireNoError(t, err)
	partialCount := 0
	for _, status := range statuses {
		partialCount += min(status.GapCount, 1)
		if status.ExpiryTime.IsZero() {
			t.Errorf("run %s with %d gaps has no expiry time", status.Name, status.GapCount)
		}
	}
	if partialCount == 0 {
		t.Fatal("no listed run has a part in the absent group")
	}
}

func TestStoresSaveTheWitnessOfANamedRunThatGoesOn(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	f.SaveStream("daemon", (&recordingtest.StreamBuilder{Name: "registration"}).AddScript(eventtest.NewLog().AddScript("job", "10.0.0.1")))
	run, err := f.client.GetRun(f.ctx, "daemon")
	requireNoError(t, err)
	requireNoError(t, f.newCatalog().SaveWitnesses(f.ctx, run))
	run, err = f.client.GetRun(f.ctx, "daemon")
	requireNoError(t, err)
	requireEqual(t, "number of records", len(run.Records), 1)
}
