package retention

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/restore"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
)

func (f *fixture) importBackups(client *quorum.Client, directories ...string) (map[string]restore.Outcome, error) {
	f.t.Helper()
	backups, err := restore.OpenBackups(directories)
	requireNoError(f.t, err)
	defer backups.Close()
	outcomes := map[string]restore.Outcome{}
	var failures error
	err = backups.RestoreRuns(f.ctx, client, func(run string, outcome restore.Outcome, err error) {
		outcomes[run], failures = outcome, errors.Join(failures, err)
	})
	return outcomes, errors.Join(err, failures)
}

// eraseStores leaves the first storeCount stores running on empty disks.
func (f *fixture) eraseStores(storeCount int) {
	for _, step := range []func(int){f.StopStore, f.EraseStore, f.StartStore} {
		for index := range storeCount {
			step(index)
		}
	}
	f.WaitUntilCaughtUp()
	f.WaitUntil("all stores are writable", func() bool {
		return !slices.ContainsFunc(f.client.GetStoreNames(), func(name string) bool {
			status, err := f.client.GetStatus(f.ctx, name)
			return err != nil || !status.IsWritable
		})
	})
}

// listRecordings returns the ID of each run that has no gap.
func (f *fixture) listRecordings() map[string]recording.Hash {
	statuses, err := f.newCatalog().ListRuns(f.ctx, recording.Filter{})
	requireNoError(f.t, err)
	ids := map[string]recording.Hash{}
	for _, status := range statuses {
		if status.GapCount == 0 {
			ids[status.Name] = status.Recording
		}
	}
	return ids
}

func TestRestoreAddsWholeRunsAndKeepsLaterOnes(t *testing.T) {
	for name, isArchived := range map[string]bool{"files": false, "bundles": true} {
		t.Run(name, func(t *testing.T) {
			f := startGroups(t, 2, disableArchive)
			f.saveRunsInTwoGroups(true)
			if isArchived { // a backup archives from 256 objects on
				for _, name := range f.saveRuns(99, 0) {
					requireNoError(t, f.client.PutRecord(f.ctx, name, "note", nil))
				}
			}
			f.runMaintenance()
			expected, directories := f.listRecordings(), []string{f.writeGroupBackup(0)[0], f.writeGroupBackup(1)[0]}
			f.eraseStores(2 * quorum.GroupSize)
			f.saveScript("later", "job", 1, 0)
			maps.Copy(expected, f.listRecordings())
			for _, expectedOutcome := range []restore.Outcome{restore.OutcomeRestored, restore.OutcomePresent} {
				outcomes, err := f.importBackups(f.client, directories...) // the second also checks the files again
				requireNoError(t, err)
				actual := slices.Compact(slices.Collect(maps.Values(outcomes)))
				requireEqual(t, "outcomes", actual, []restore.Outcome{expectedOutcome})
			}
			f.runMaintenance()
			requireEqual(t, "recordings", f.listRecordings(), expected)
			f.expireRuns()
			f.requireCode("run3-0") // it is pinned
		})
	}
}

func TestRestoreRevivesNoRemovedRun(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	f.saveRunsInTwoGroups(false)
	f.runMaintenance()
	first := f.writeGroupBackup(0)[0]
	catalog := f.newCatalog()
	for name := range f.listRecordings() {
		if run, err := f.client.GetRun(f.ctx, name); err == nil && run.Streams[0].GetGroupName() == f.Groups[1].Name {
			requireNoError(t, catalog.RemoveRun(f.ctx, name, false))
		}
	}
	expected, second := f.listRecordings(), f.writeGroupBackup(1)[0]
	for erasedGroupCount, directories := range [][]string{{first}, {first}, {first, second}} {
		f.eraseStores(erasedGroupCount * quorum.GroupSize)
		_, err := f.importBackups(f.client, directories...)
		requireNoError(t, err)
		requireEqual(t, "recordings", f.listRecordings(), expected)
		requireEqual(t, "runs with objects", len(f.countObjects()), len(expected))
	}
}

func TestInterruptedRestoreCanBeRepeated(t *testing.T) {
	f := startFixture(t)
	f.saveScript("pinned", "job", 0, 0)
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "pinned"))
	f.runMaintenance()
	expected, directory := f.listRecordings(), f.writeGroupBackup(0)[0]
	f.eraseStores(quorum.GroupSize)
	_, err := f.importBackups(f.NewClient(pki.RoleReader), directory) // it may save a link, but no stream
	requireError(t, err, storerpc.CodeDenied.Error())
	f.runMaintenance()
	_, err = f.importBackups(f.client, directory)
	requireNoError(t, err)
	f.expireRuns()
	requireEqual(t, "recordings", f.listRecordings(), expected)
	f.requireCode("pinned")
}

func TestRestoreRefusesABackupThatIsDamagedOrUnfinished(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(1, 0)
	directory := f.writeGroupBackup(0)[0]
	backup, err := store.OpenBackup(directory)
	requireNoError(t, err)
	backup.Close()
	for path, size := range backup.Manifest.FileSizes {
		if size > 0 {
			requireNoError(t, os.WriteFile(filepath.Join(directory, path), make([]byte, size), 0o600))
		}
	}
	_, err = restore.OpenBackups([]string{directory})
	requireError(t, err, "is damaged")
	requireNoError(t, os.Remove(filepath.Join(directory, "backup.json")))
	_, err = restore.OpenBackups([]string{directory})
	requireError(t, err, "has no backup.json")
}

func TestRestoreOfOneGroupRevivesNoExpiredRunThatWasCombinedOrHeld(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	hold := recording.Hold{Owner: []byte("removed"), Intervals: []recording.Interval{{}}}
	for index := range lossRunCount {
		for _, prefix := range []string{"combined", "held"} {
			f.saveStartAsAgent(f.client, fmt.Sprint(prefix, index), "first", 0, 0, true)
		}
		_, err := f.newCatalog().SaveHolds(f.ctx, fmt.Sprint("held", index), []recording.Hold{hold})
		requireNoError(t, err)
	}
	f.runMaintenance()
	f.combineRuns("incident", "combined*")
	directory := f.writeGroupBackup(1)[0]
	f.expireRuns()
	f.expireRuns()
	f.requireRuns()
	f.replaceSecondGroup(nil)
	_, err := f.importBackups(f.client, directory)
	requireNoError(t, err)
	f.requireRuns()
}

// importObjects saves those objects of a run that satisfy isSelected, as a restore that is then interrupted does.
func (f *fixture) importObjects(directory, run string, isSelected func(object.Key) bool) {
	backup, err := store.OpenBackup(directory)
	requireNoError(f.t, err)
	defer backup.Close()
	objects, err := backup.ListObjects(run)
	requireNoError(f.t, err)
	for _, info := range objects {
		if isSelected(info.Key) {
			requireNoError(f.t, f.client.ImportObject(f.ctx, backup.Manifest.GroupName, info.Key, backup.ReadEntries))
		}
	}
}

func TestStoresKeepWhatARestoreHasSavedBeforeTheStreams(t *testing.T) {
	f := startFixture(t)
	for _, name := range []string{"pinned", "marked", "push-a", "push-b"} {
		f.saveScript(name, "job", 0, 0)
	}
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "pinned"))
	requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "marked"))
	f.runMaintenance()
	f.combineRuns("incident", "push-*")
	directory := f.writeGroupBackup(0)[0]
	f.eraseStores(quorum.GroupSize)
	f.importObjects(directory, "incident", func(object.Key) bool { return true })
	f.importObjects(directory, "pinned", storerpc.IsPinOrMark)
	f.importObjects(directory, "marked", storerpc.IsPinOrMark)
	for _, run := range []string{"pinned", "push-a"} {
		f.importObjects(directory, run, func(key object.Key) bool { return key.Kind == object.KindLink })
	}
	f.runMaintenance()
	f.advanceClocks(100 * time.Hour)
	f.runMaintenance()
	f.runMaintenance()
	_, err := f.importBackups(f.client, directory)
	requireNoError(t, err)
	f.requireCode("incident")
	f.expireRuns()
	f.expireRuns()
	f.requireRuns("marked", "pinned")
	f.requireCode("pinned")
}

func TestRestoreOmitsTheWitnessOfAStreamThatHadExpired(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	f.saveScript("cron", "job", 0, 0)
	run, err := f.client.GetRun(f.ctx, "cron")
	requireNoError(t, err)
	requireNoError(t, f.client.SaveStreamMarkers(f.ctx, run.Streams, func(string) bool { return false }))
	f.saveScript("cron", "later", 1, 0)
	requireNoError(t, f.client.RemoveObjects(f.ctx, run.ListObjects()))
	directories := []string{f.writeGroupBackup(0)[0], f.writeGroupBackup(1)[0]}
	f.eraseStores(2 * quorum.GroupSize)
	_, err = f.importBackups(f.client, directories...)
	requireNoError(t, err)
	processes := f.openRecording(f.newCatalog(), "cron").ListProcesses()
	requireEqual(t, "number of processes", len(processes), 1)
}

func TestBackupOfAnUnfinishedUploadIsRestored(t *testing.T) {
	f := startFixture(t)
	f.saveScript("job", "job", 1, 0)
	ctx, cancel := context.WithCancel(f.ctx)
	interruptUpload := func() (io.ReadCloser, error) {
		cancel()
		return nil, ctx.Err()
	}
	if f.client.SaveBlobs(ctx, "job", "upload", []quorum.Blob{{Hash: quorum.Hash{1}, Open: interruptUpload}}) == nil {
		t.Fatal("the upload succeeded, expected only its link")
	}
	f.WaitUntilReplicated()
	directory := f.writeGroupBackup(0)[0]
	f.eraseStores(quorum.GroupSize)
	_, err := f.importBackups(f.client, directory)
	requireNoError(t, err)
	f.requireCode("job")
}
