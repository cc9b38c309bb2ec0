package retention

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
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
	requireNoError(t, err)
}

// restoreAndKeepRuns restores expired runs in only the second of two groups, and calls keepRun for each run of which that has a stream.
func (f *fixture) restoreAndKeepRuns(keepRun func(name string) error) (keptNames []string) {
	f.t.Helper()
	earlier, _ := f.backUpAroundExpiry()
	f.restoreStores(quorum.GroupSize, earlier[quorum.GroupSize:])
	keptNames = f.listRunNames(f.newCatalog(), recording.Filter{})
	requireEqual(f.t, "whether a run is restored", len(keptNames) > 0, true)
	for _, name := range keptNames {
		requireNoError(f.t, keepRun(name))
	}
	return keptNames
}

// passRestoreDeadline runs the maintenance before and after the deadline of restored objects.
func (f *fixture) passRestoreDeadline() {
	for _, offset := range []time.Duration{2 * lossDelay, 2 * maxRestoreDuration, 4 * maxRestoreDuration} {
		for _, maintainer := range f.maintainers {
			maintainer.getTime = func() time.Time { return time.Now().Add(offset) }
		}
		_ = f.runPasses(f.maintainers) // some manifests are lost
	}
}

func TestPinOrMarkThatFollowsATombstoneOutlastsTheLossOfItsStreams(t *testing.T) {
	for name, keepRun := range map[string]func(*recording.Catalog, context.Context, string) error{
		"pin": (*recording.Catalog).PinRun, "mark": (*recording.Catalog).MarkFailed,
	} {
		t.Run(name, func(t *testing.T) {
			f := startGroups(t, 2, disableArchive)
			keptNames := f.restoreAndKeepRuns(func(name string) error { return keepRun(f.newCatalog(), f.ctx, name) })
			f.loseSecondGroup()
			f.passRestoreDeadline()
			keys := slices.Collect(maps.Keys(f.listObjectKeys()))
			for _, name := range keptNames {
				if !slices.ContainsFunc(keys, func(key object.Key) bool { return key.Run == name && storerpc.IsPinOrMark(key) }) {
					t.Fatalf("run %s has no pin or mark", name)
				}
				requireNoError(t, f.newCatalog().RemoveRun(f.ctx, name, true))
			}
			requireEqual(t, "objects", f.countObjects(), map[string]int{})
		})
	}
}

func TestPinThatFollowedATombstoneKeepsNothingAfterItsOwnRemoval(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	keptNames := f.restoreAndKeepRuns(func(name string) error { return f.newCatalog().PinRun(f.ctx, name) })
	backups := f.backUpAllStores()
	for _, name := range keptNames {
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, name, true))
	}
	f.restoreStores(0, backups[:quorum.GroupSize]) // it has the pins, and no stream
	requireEqual(t, "whether a pin is restored", slices.ContainsFunc(slices.Collect(maps.Keys(f.listObjectKeys())), storerpc.IsPinOrMark), true)
	f.passRestoreDeadline()
	requireEqual(t, "whether a pin is left", slices.ContainsFunc(slices.Collect(maps.Keys(f.listObjectKeys())), storerpc.IsPinOrMark), false)
}

// checkRevivedRunsExpire calls prepareRuns for passing runs, lets those expire after a backup, and restores one group. It returns an error if one stays.
func (f *fixture) checkRevivedRunsExpire(prepareRuns func()) error {
	f.t.Helper()
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
	}
	f.runMaintenance()
	prepareRuns()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	f.expireRuns()
	f.expireRuns()
	f.requireRuns()
	f.replaceSecondGroup(backups)
	f.expireRuns()
	f.passRestoreDeadline()
	if names := f.listRunNames(f.newCatalog(), recording.Filter{}); len(names) > 0 {
		return fmt.Errorf("the runs %q have not expired", names)
	}
	return nil
}

func TestRevivedRunOfAPassingCombinationExpires(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	err := f.checkRevivedRunsExpire(func() { f.combineRuns("incident", "run*") })
	knownissue.ExpectIntermittentFailure(t, "restored-combined-runs-stay-lost", "have not expired", err) // random IDs select the groups
}

func TestRevivedRunWithAReleasedHoldExpires(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	err := f.checkRevivedRunsExpire(func() {
		hold := recording.Hold{Owner: []byte("removed"), Intervals: []recording.Interval{{}}}
		for index := range lossRunCount {
			_, err := f.newCatalog().SaveHolds(f.ctx, fmt.Sprint("run", index), []recording.Hold{hold})
			requireNoError(t, err)
		}
	})
	knownissue.ExpectIntermittentFailure(t, "restored-neighbors-stay-lost", "have not expired", err) // random IDs select the groups
}
