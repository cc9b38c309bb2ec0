package retention

import (
	"fmt"
	"slices"
	"testing"

	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/testbed/knownissue"
)

// checkNoDeletion runs the maintenance, and returns an error if that deletes an object for which isChecked holds.
func (f *fixture) checkNoDeletion(isChecked func(object.Key) bool) error {
	f.t.Helper()
	expected := f.listObjectKeys()
	f.advanceClocks(lossDelay)
	_ = f.runPasses(f.maintainers) // some manifests are lost
	actual := f.listObjectKeys()
	for key := range expected {
		if isChecked(key) && !actual[key] {
			return fmt.Errorf("%s is deleted", key)
		}
	}
	return nil
}

func TestCombinationThatAnEarlierReleaseRemovedWaitsForItsRuns(t *testing.T) {
	const combinationCount = 7 // enough for a name in the second group with a run in the first
	f := startGroups(t, 2, disableArchive)
	var aliases []string
	for index := range combinationCount {
		f.saveStartAsAgent(f.client, fmt.Sprintf("job%d-passed", index), "first", 0, 0, false)
		f.saveStartAsAgent(f.client, fmt.Sprintf("job%d-failed", index), "first", 1, 0, false)
		aliases = append(aliases, fmt.Sprint("incident", index))
		f.combineRuns(aliases[index], fmt.Sprintf("job%d-*", index))
	}
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	for index, alias := range aliases {
		run, err := f.client.GetRun(f.ctx, alias)
		requireNoError(t, err)
		requireNoError(t, f.client.RemoveObjects(f.ctx, run.ListObjects())) // release 0.3.0 saves the tombstone only in their groups
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, fmt.Sprintf("job%d-failed", index), false))
	}
	f.replaceSecondGroup(backups)
	err := f.checkNoDeletion(func(key object.Key) bool { return slices.Contains(aliases, key.Run) })
	knownissue.ExpectFailure(t, "restore-deletes-combination-of-earlier-release", "is deleted", err)
}

func TestRestoredRunOutlastsTheLossOfItsGroupBesideAnOldTombstone(t *testing.T) {
	f := startGroups(t, 3, disableArchive)
	earlier, later := f.backUpAroundExpiry()
	f.restoreStores(0, earlier[:2*quorum.GroupSize])
	f.restoreStores(0, later[:1])
	f.restoreStores(quorum.GroupSize, later[quorum.GroupSize:][:1])
	f.WaitUntilReplicated()
	f.requireCopiedStream()
	pinnedNames := f.listRunNames(f.newCatalog(), recording.Filter{})
	for _, name := range pinnedNames {
		requireNoError(t, f.client.Pin(f.ctx, name))
	}
	f.loseSecondGroup()
	err := f.checkNoDeletion(func(key object.Key) bool {
		return slices.Contains(pinnedNames, key.Run) && (key.Kind == object.KindPin || key.Kind == object.KindLink)
	})
	knownissue.ExpectIntermittentFailure(t, "old-tombstone-takes-lost-run-for-removed", "is deleted", err) // random IDs select the groups
}
