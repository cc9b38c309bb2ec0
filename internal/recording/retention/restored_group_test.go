package retention

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func (f *fixture) listObjectKeys() map[object.Key]bool {
	f.t.Helper()
	keys := map[object.Key]bool{}
	requireNoError(f.t, f.client.ScanRuns(f.ctx, nil, func(runs []*quorum.Run, _ bool) {
		for _, run := range runs {
			for _, listed := range run.ListObjects() {
				keys[listed.Key] = true
			}
		}
	}))
	return keys
}

func TestRestoredGroupKeepsItsObjectsUntilTheNextGroupIsRestored(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, index%2 == 0)
	}
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	f.expireRuns()
	f.requireRuns()
	f.replaceSecondGroup(backups)
	deleted := f.listObjectKeys()
	f.advanceClocks(lossDelay)
	f.runMaintenance()
	actual := f.listObjectKeys()
	maps.DeleteFunc(deleted, func(key object.Key, _ bool) bool { return actual[key] })
	requireEqual(t, "deleted objects", slices.Collect(maps.Keys(deleted)), nil)
	f.expireRuns()
	f.expireRevivedStarts()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

func TestCombinationOutlastsTheRestoreOfOneGroup(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveScript(fmt.Sprintf("job%d-passed", index), "job", 0, 0)
		f.saveScript(fmt.Sprintf("job%d-failed", index), "job", 1, 0)
	}
	f.saveScript("uncombined", "job", 0, 0)
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	for index := range lossRunCount {
		f.combineRuns(fmt.Sprint("incident", index), fmt.Sprintf("job%d-*", index))
	}
	f.replaceSecondGroup(backups)
	f.expireRuns()
	names := f.listRunNames(f.newCatalog(), recording.Filter{})
	requireEqual(t, "whether the uncombined run is kept", slices.Contains(names, "uncombined"), false)
	var releasedNames []string
	for index := range lossRunCount {
		passedName, alias := fmt.Sprintf("job%d-passed", index), fmt.Sprint("incident", index)
		if !slices.Contains(names, passedName) {
			t.Fatalf("run %s has expired", passedName)
		}
		if slices.Contains(names, alias) {
			f.openRecording(f.newCatalog(), alias)
			requireNoError(t, f.newCatalog().RemoveRun(f.ctx, alias, false))
			releasedNames = append(releasedNames, passedName)
		}
	}
	f.expireRuns()
	names = f.listRunNames(f.newCatalog(), recording.Filter{})
	if len(releasedNames) == 0 || slices.ContainsFunc(releasedNames, func(name string) bool { return slices.Contains(names, name) }) {
		t.Errorf("the runs are %q after the release of %q", names, releasedNames)
	}
}

func TestRestoredRunIsNotTakenForARepeatedEnd(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range 2 * lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 1, 0, index%2 == 0)
	}
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	for index := range 2 * lossRunCount {
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, fmt.Sprint("run", index), false))
	}
	f.replaceSecondGroup(backups)
	restored := f.listRunNames(f.newCatalog(), recording.Filter{})
	f.advanceClocks(lossDelay)
	f.runMaintenance()
	if f.requireRuns(restored...); len(restored) == 0 {
		t.Fatal("no run is restored")
	}
}

func TestListingShowsThatARevivedRunExpires(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
	}
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	f.expireRuns()
	f.replaceSecondGroup(backups)
	f.advanceClocks(lossDelay)
	f.runMaintenance()
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{})
	requireNoError(t, err)
	requireEqual(t, "whether a run is lost", slices.ContainsFunc(statuses, func(status Status) bool { return status.HasLostHost || status.HasLostData }), true)
	for _, status := range statuses {
		requireEqual(t, "whether "+status.Name+" is shown as kept", status.ExpiryTime.IsZero(), false)
	}
}

func TestLossAffectsNoLaterStartOfARunThatIsNeverSealed(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	requireNoError(t, f.client.PutRecord(f.ctx, "cron", storerpc.WitnessPrefix+"lost", nil))
	getRun := func() *quorum.Run {
		run, err := f.client.GetRun(f.ctx, "cron")
		requireNoError(t, err)
		return run
	}
	for _, streamName := range []string{"first", "second", "third"} {
		f.saveStartAsAgent(f.client, "cron", streamName, 0, 0, false)
		requireNoError(t, f.newCatalog().AdvanceRun(f.ctx, getRun(), false))
	}
	starts, err := f.newCatalog().ScanStarts(f.ctx, getRun())
	requireNoError(t, err)
	isClean := map[string]bool{}
	for _, start := range starts {
		isClean[start.StreamNames[0]] = start.IsClean()
	}
	requireEqual(t, "whether each start may expire", isClean, map[string]bool{"first": false, "second": true, "third": true})
}

// requireNoDeletionAfterRestore restores the second group to its state before removeRuns. Its objects must wait for
// the restore of the first group, but only until the deadline.
func (f *fixture) requireNoDeletionAfterRestore(removeRuns func(), isChecked func(object.Key) bool) {
	f.t.Helper()
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	removeRuns()
	f.runMaintenance()
	f.replaceSecondGroup(backups)
	restored := slices.DeleteFunc(slices.Collect(maps.Keys(f.listObjectKeys())), func(key object.Key) bool { return !isChecked(key) })
	listDeleted := func() []object.Key {
		actual := f.listObjectKeys()
		return slices.DeleteFunc(slices.Clone(restored), func(key object.Key) bool { return actual[key] })
	}
	f.advanceClocks(lossDelay)
	f.runMaintenance()
	requireEqual(f.t, "deleted objects", listDeleted(), []object.Key{})
	for _, maintainer := range f.maintainers {
		maintainer.getTime = func() time.Time { return time.Now().Add(maxRestoreDuration) }
	}
	f.runMaintenance()
	requireEqual(f.t, "whether objects are deleted after the deadline", len(listDeleted()) > 0, true)
}

func TestRestoredStreamIsNotTakenForARemainder(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		script := eventtest.NewLog().AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:6379") // it has no end
		f.SaveStream(fmt.Sprint("run", index), recordingtest.NewStream("first", script))
	}
	f.advanceClocks(lossDelay)
	f.requireNoDeletionAfterRestore(func() {
		for index := range lossRunCount {
			requireNoError(t, f.newCatalog().RemoveRun(f.ctx, fmt.Sprint("run", index), false))
		}
	}, func(key object.Key) bool { return key.Kind == object.KindStream })
}

func TestRestoredCheckpointWaitsForItsStream(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		name := fmt.Sprint("run", index)
		f.saveStartAsAgent(f.client, name, "first", 0, 0, false)
		opened := f.openRecording(f.newCatalog(), name)
		requireNoError(t, opened.SaveCheckpoint(f.ctx, opened.ListProcesses()[0].Script, "shim", checkpoint.Entry{Time: 1}, []byte("memory")))
	}
	// Without its suffix a checkpoint is in the group of its run, as those of release 0.4.0 are, and not of its stream.
	suffix := regexp.MustCompile(`-\d+-spread$`)
	for key := range f.listObjectKeys() {
		if name := suffix.ReplaceAllString(key.Name, ""); name != key.Name {
			requireNoError(t, f.client.PutDerived(f.ctx, key.Run, name, quorum.NewBytesContent([]byte("memory"))))
		}
	}
	f.requireNoDeletionAfterRestore(f.expireRuns, func(key object.Key) bool { return key.Kind == object.KindDerived })
}

func TestRestoredCombinationWaitsForItsRuns(t *testing.T) {
	const combinationCount = 7 // enough for a name in the second group with a run in the first
	for name, removedFormats := range map[string][]string{
		"removed with a run": {"incident%d", "job%d-failed"},
		"failed run removed": {"job%d-failed"},
		"passed run removed": {"job%d-passed"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startGroups(t, 2, disableArchive)
			for index := range combinationCount {
				f.saveStartAsAgent(f.client, fmt.Sprintf("job%d-passed", index), "first", 0, 0, false)
				f.saveStartAsAgent(f.client, fmt.Sprintf("job%d-failed", index), "first", 1, 0, false)
				f.combineRuns(fmt.Sprint("incident", index), fmt.Sprintf("job%d-*", index))
			}
			f.requireNoDeletionAfterRestore(func() {
				for index := range combinationCount {
					for _, format := range removedFormats {
						requireNoError(t, f.newCatalog().RemoveRun(f.ctx, fmt.Sprintf(format, index), false))
					}
				}
			}, func(object.Key) bool { return true })
		})
	}
}

// restoreStores restarts the stores from firstIndex on with copies of the directories in backups.
func (f *fixture) restoreStores(firstIndex int, backups []string) {
	f.t.Helper()
	f.WaitUntilReplicated()
	for offset := range backups {
		f.EraseStore(firstIndex + offset)
	}
	for offset, backup := range backups {
		f.RestoreStore(firstIndex+offset, backup)
		f.StartStore(firstIndex + offset)
	}
	f.WaitUntilCaughtUp()
}

func (f *fixture) backUpAllStores() (backups []string) {
	f.t.Helper()
	f.WaitUntilReplicated()
	for index := range f.maintainers {
		f.StopStore(index)
	}
	for index := range f.maintainers {
		backups = append(backups, f.CopyStore(index))
		f.StartStore(index)
	}
	f.WaitUntilCaughtUp()
	return backups
}

// backUpAroundExpiry saves passing runs, and returns the backups of all stores from before and after their expiry.
func (f *fixture) backUpAroundExpiry() (earlier, later []string) {
	f.t.Helper()
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
	}
	f.runMaintenance()
	earlier = f.backUpAllStores()
	f.expireRuns()
	f.requireRuns()
	return earlier, f.backUpAllStores()
}

func (f *fixture) requireCopiedStream() {
	f.t.Helper()
	isCopy := func(key object.Key) bool { return key.Kind == object.KindStream && key.Generation > 0 }
	requireEqual(f.t, "whether a stream has a later generation", slices.ContainsFunc(slices.Collect(maps.Keys(f.listObjectKeys())), isCopy), true)
}

func TestRevivedRunExpiresAfterTheMergeOfALaterBackup(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	earlier, later := f.backUpAroundExpiry()
	f.restoreStores(0, earlier[:quorum.GroupSize])
	f.restoreStores(0, later[:1])
	f.expireRuns()
	f.requireCopiedStream()
	f.expireRevivedStarts()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

func TestMergedRunOutlastsTheLossOfAGroup(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	earlier, later := f.backUpAroundExpiry()
	f.restoreStores(0, earlier)
	f.restoreStores(0, later[:1])
	f.restoreStores(quorum.GroupSize, later[quorum.GroupSize:][:1])
	f.WaitUntilReplicated()
	f.requireCopiedStream()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	for index := range lossRunCount {
		requireNoError(t, f.newCatalog().PinRun(f.ctx, fmt.Sprint("run", index)))
	}
	f.loseSecondGroup()
	_ = f.runPasses(f.maintainers) // some manifests are lost
	f.replaceSecondGroup(backups)
	statuses, err := f.newCatalog().ListRuns(f.ctx, recording.Filter{})
	requireNoError(t, err)
	requireEqual(t, "run count", len(statuses), lossRunCount)
	for _, status := range statuses {
		if !status.IsPinned || status.GapCount > 0 {
			t.Errorf("run %s has IsPinned %t and %d gaps", status.Name, status.IsPinned, status.GapCount)
		}
	}
	for index := range lossRunCount {
		requireNoError(t, f.newCatalog().UnpinRun(f.ctx, fmt.Sprint("run", index)))
	}
	f.expireRuns()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

// Such a start would expire while a lost group holds its failure.
func TestMergedCopyOfARemovedRunIsNoRevivedStart(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
	}
	f.runMaintenance()
	earlier := f.backUpAllStores()
	for index := range lossRunCount {
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, fmt.Sprint("run", index), false))
	}
	later := f.backUpAllStores()
	f.restoreStores(0, earlier)
	for index := range lossRunCount {
		requireNoError(t, f.newCatalog().PinRun(f.ctx, fmt.Sprint("run", index)))
	}
	f.restoreStores(0, later[:1])
	f.restoreStores(quorum.GroupSize, later[quorum.GroupSize:][:1])
	f.WaitUntilReplicated()
	f.requireCopiedStream()
	for index := range lossRunCount {
		requireNoError(t, f.newCatalog().UnpinRun(f.ctx, fmt.Sprint("run", index)))
	}
	f.loseSecondGroup()
	f.requireNoRevivedStart()
}

func (f *fixture) requireNoRevivedStart() {
	f.t.Helper()
	for index := range lossRunCount {
		name := fmt.Sprint("run", index)
		run, err := f.client.GetRun(f.ctx, name)
		requireNoError(f.t, err)
		revived, err := f.newCatalog().SelectRevivedStarts(f.ctx, run)
		requireNoError(f.t, err)
		requireEqual(f.t, "revived objects of "+name, len(revived), 0)
	}
}

func TestCopyOfAnUnfinishedStreamExpiresAfterTheMergeOfALaterBackup(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	var streams []*recordingtest.StreamBuilder
	for index := range lossRunCount {
		script := eventtest.NewLog().AddScript("job", "10.0.0.1").ExitProcess(0)
		stream := (&recordingtest.StreamBuilder{Name: "first", Time: recordingtest.EndTime}).AddScript(script)
		f.SaveStream(fmt.Sprint("run", index), stream)
		streams = append(streams, stream.AddEvents(script, 0, len(script.Events), len(script.Events)))
	}
	earlier := f.backUpAllStores()
	for index, stream := range streams {
		f.SaveStream(fmt.Sprint("run", index), stream)
	}
	f.runMaintenance()
	f.expireRuns()
	f.requireRuns()
	later := f.backUpAllStores()
	f.restoreStores(0, earlier[:quorum.GroupSize])
	f.restoreStores(0, later[:1])
	f.expireRuns()
	f.requireCopiedStream()
	f.expireRevivedStarts()
	f.requireRuns()
}

// The restore of the lost group completes such a start.
func TestMergedCopyOfAnExpiredRunIsNoRevivedStartWhileAGroupIsLost(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	earlier, later := f.backUpAroundExpiry()
	f.restoreStores(0, earlier)
	f.restoreStores(0, later[:1])
	f.restoreStores(quorum.GroupSize, later[quorum.GroupSize:][:1])
	f.WaitUntilReplicated()
	f.requireCopiedStream()
	f.loseSecondGroup()
	f.requireNoRevivedStart()
}
