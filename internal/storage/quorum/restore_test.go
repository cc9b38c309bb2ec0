package quorum_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

// restoreFixture is a cluster whose first group can change its epoch and its disks.
type restoreFixture struct {
	*storetest.Cluster
	t            *testing.T
	client       *quorum.Client
	epochLength  time.Duration
	archiveCount int
	archiveDelay time.Duration
	quota        uint64
}

func newRestoreFixture(t *testing.T, groupCount int) *restoreFixture {
	f := &restoreFixture{t: t, epochLength: time.Hour}
	f.Cluster = storetest.StartGroups(t, groupCount, func(_ int, options *store.Options) {
		options.EpochLength, options.ArchiveCount, options.ArchiveDelay = f.epochLength, f.archiveCount, f.archiveDelay
		options.MaxStoredBytes = f.quota
	})
	f.client = f.NewClient(pki.RoleAdmin)
	return f
}

func (f *restoreFixture) stopGroup() {
	for index := range quorum.GroupSize {
		f.StopStore(index)
	}
}

func (f *restoreFixture) restartGroup(epochLength time.Duration) {
	f.stopGroup()
	f.epochLength = epochLength
	for index := range quorum.GroupSize {
		f.StartStore(index)
	}
	f.WaitUntilCaughtUp()
}

func (f *restoreFixture) saveRun(name string) {
	requireSuccess(f.t, f.client.PutRecord(f.t.Context(), name, "record", nil))
	f.WaitUntilReplicated()
}

// removeAndForget returns once the stores have forgotten the removal of a run, which takes five epochs.
func (f *restoreFixture) removeAndForget(name string) {
	records := []object.Info{getRun(f.t, f.client, name).Records[0].Info}
	requireSuccess(f.t, f.client.Remove(f.t.Context(), name))
	f.WaitUntilReplicated()
	f.restartGroup(20 * time.Millisecond)
	f.WaitUntil("the removal is forgotten", func() bool {
		removed, err := f.client.SelectRemoved(f.t.Context(), records)
		return err == nil && len(removed) == 0
	})
	f.restartGroup(time.Hour)
	f.WaitUntilReplicated()
}

// advanceEpoch backdates the present epoch, so that each store enters the next one at its next checkpoint or stop.
func (f *restoreFixture) advanceEpoch() {
	expected := f.GetStatus(0).Epoch + 1
	f.stopGroup()
	for index := range quorum.GroupSize {
		paths, _ := filepath.Glob(filepath.Join(f.GetDirectory(index), "epochs", "*"))
		requireSuccess(f.t, os.Chtimes(slices.Max(paths), time.Time{}, time.Now().Add(-time.Hour)))
	}
	f.restartGroup(time.Hour)
	if f.restartGroup(time.Hour); f.GetStatus(0).Epoch != expected {
		f.t.Fatalf("the epoch is %d, expected %d", f.GetStatus(0).Epoch, expected)
	}
}

// copyDirectory keeps the files of destination that source lacks.
func (f *restoreFixture) copyDirectory(source, destination string) {
	if output, err := exec.CommandContext(f.t.Context(), "cp", "-a", source+"/.", destination).CombinedOutput(); err != nil {
		f.t.Fatalf("copy %s: %v: %s", source, err, output)
	}
}

func (f *restoreFixture) createBackups() (backups []string) {
	f.stopGroup()
	for index := range quorum.GroupSize {
		backups = append(backups, f.t.TempDir())
		f.copyDirectory(f.GetDirectory(index), backups[index])
	}
	f.restartGroup(time.Hour)
	return backups
}

// restoreBackups replaces the directories of the first len(backups) stores, and leaves those stopped.
func (f *restoreFixture) restoreBackups(backups []string) {
	for index, backup := range backups {
		f.EraseStore(index)
		f.copyDirectory(backup, f.GetDirectory(index))
	}
}

func TestLaterBackupsOnTwoStoresDoNotEmptyTheThird(t *testing.T) {
	t.Parallel()
	checkSecondRestore(newRestoreFixture(t, 1), (*restoreFixture).restoreBackups)
}

func TestLaterBackupsWithForgottenTombstonesDoNotEmptyTheThird(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("first")
	older := f.createBackups()
	f.saveRun("removed")
	f.removeAndForget("removed")
	checkRestoreOfLaterBackups(f, older, (*restoreFixture).restoreBackups)
}

// removeLineage makes a directory look as if release bf99529 had written it.
func (f *restoreFixture) removeLineage(directory string) {
	requireSuccess(f.t, os.RemoveAll(filepath.Join(directory, "lineage")))
}

func (f *restoreFixture) backdateFiles(directory string) {
	requireSuccess(f.t, filepath.WalkDir(directory, func(path string, _ os.DirEntry, err error) error {
		return errors.Join(err, os.Chtimes(path, time.Time{}, time.Now().Add(-5*time.Hour)))
	}))
}

func TestBackupWithoutLineageRevivesNothing(t *testing.T) {
	t.Parallel()
	for _, hasOriginalTimes := range []bool{false, true} {
		f := newRestoreFixture(t, 1)
		f.saveRun("removed")
		backups := f.createBackups()[:1]
		f.removeLineage(backups[0])
		f.removeAndForget("removed")
		f.saveRun("kept")
		if f.stopGroup(); hasOriginalTimes { // the peers then need no lineage
			f.backdateFiles(backups[0])
			f.removeLineage(f.GetDirectory(1))
			f.removeLineage(f.GetDirectory(2))
		}
		f.restoreBackups(backups)
		f.restartGroup(time.Hour)
		requireRunNames(t, f.Cluster, f.client, "kept")
	}
}

func TestLaterBackupsThatAreExtractedInPlaceLoseNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.archiveCount = 1
	checkSecondRestore(f, (*restoreFixture).extractInPlace)
}

func TestBackupOfAnotherBranchThatIsExtractedInPlaceIsMerged(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("removed")
	older := f.createBackups()
	f.saveRun("kept")
	newer := f.createBackups()
	f.restoreBackups(older)
	f.restartGroup(time.Hour)
	f.removeAndForget("removed")
	f.extractInPlace(newer[:1])
	f.StartStore(0)
	requireRunNames(t, f.Cluster, f.client, "kept", "removed") // a merge brings back what was removed after the backup
}

func TestRecentBackupThatIsExtractedInPlaceLeavesNoRemovedBytes(t *testing.T) {
	t.Parallel()
	checkErasureAfterExtraction(t, func(*restoreFixture, string) {})
}

// A snapshot of a running store has the lineage file that the next checkpoint replaces.
func TestSnapshotThatIsExtractedInPlaceLeavesNoRemovedBytes(t *testing.T) {
	t.Parallel()
	checkErasureAfterExtraction(t, func(f *restoreFixture, backup string) {
		f.StopStore(0)
		currentPaths, _ := filepath.Glob(filepath.Join(f.GetDirectory(0), "lineage", "*"))
		backupPaths, _ := filepath.Glob(filepath.Join(backup, "lineage", "*"))
		content, err := os.ReadFile(currentPaths[0])
		var current struct {
			ReplacedNames []string `json:"replaced_names"`
		}
		requireSuccess(t, errors.Join(err, json.NewDecoder(bytes.NewReader(content)).Decode(&current)))
		requireSuccess(t, os.Rename(backupPaths[0], filepath.Join(backup, "lineage", current.ReplacedNames[0])))
	})
}

func checkErasureAfterExtraction(t *testing.T, prepareBackup func(f *restoreFixture, backup string)) {
	f := newRestoreFixture(t, 1)
	f.archiveCount = 1
	f.restartGroup(time.Hour)
	requireSuccess(t, f.client.PutRecord(t.Context(), "removed", "record", []byte("confidential")))
	f.saveRun("kept")
	backups := f.createBackups()
	isErased := func() bool {
		return exec.CommandContext(t.Context(), "grep", "-rq", "confidential", f.GetDirectory(0)).Run() != nil
	}
	requireSuccess(t, f.client.Remove(t.Context(), "removed"))
	f.WaitUntilReplicated()
	f.restartGroup(time.Hour)
	f.WaitUntil("the run is erased", isErased)
	prepareBackup(f, backups[0])
	f.extractInPlace(backups[:1])
	f.StartStore(0)
	f.WaitUntil("the run is erased again", isErased)
	requireRunNames(t, f.Cluster, f.client, "kept")
}

func (f *restoreFixture) extractInPlace(backups []string) {
	for index, backup := range backups {
		f.StopStore(index)
		f.copyDirectory(backup, f.GetDirectory(index))
	}
}

func checkSecondRestore(f *restoreFixture, restore func(*restoreFixture, []string)) {
	f.saveRun("first")
	older := f.createBackups()
	f.advanceEpoch()
	f.advanceEpoch()
	checkRestoreOfLaterBackups(f, older, restore)
}

func checkRestoreOfLaterBackups(f *restoreFixture, older []string, restore func(*restoreFixture, []string)) {
	f.saveRun("second")
	newer := f.createBackups()
	f.restoreBackups(older)
	f.restartGroup(time.Hour)
	f.saveRun("third")
	restore(f, newer[:2])
	f.restartGroup(time.Hour)
	requireRunNames(f.t, f.Cluster, f.client, "first", "second", "third")
}

func TestBackupThatIsExtractedInPlaceRevivesNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("removed")
	backups := f.createBackups()
	f.removeAndForget("removed")
	f.saveRun("kept")
	f.StopStore(0)
	f.copyDirectory(backups[0], f.GetDirectory(0))
	f.StartStore(0)
	requireRunNames(t, f.Cluster, f.client, "kept")

	// Backups on all stores are merged with what those have.
	f.stopGroup()
	for index, backup := range backups {
		f.copyDirectory(backup, f.GetDirectory(index))
	}
	f.restartGroup(time.Hour)
	requireRunNames(t, f.Cluster, f.client, "kept", "removed")
}

func TestBackupOfTheFirstReleaseThatIsExtractedInPlaceRevivesNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("removed")
	backup := f.createBackups()[0]
	for _, name := range []string{"epochs", "histories", "lineage", "inventory"} {
		requireSuccess(t, os.RemoveAll(filepath.Join(backup, name)))
	}
	requireSuccess(t, os.WriteFile(filepath.Join(backup, "store.lock"), nil, 0o600))
	f.removeAndForget("removed")
	f.saveRun("kept")
	f.StopStore(0)
	f.copyDirectory(backup, f.GetDirectory(0))
	f.StartStore(0)
	requireRunNames(t, f.Cluster, f.client, "kept")
}

func TestBackupRevivesNothingAfterEveryDiskWasReplaced(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("removed")
	f.saveRun("kept")
	backups := f.createBackups()
	for index := range quorum.GroupSize {
		f.EraseStore(index)
		f.StartStore(index)
		f.WaitUntilCaughtUp()
	}
	f.removeAndForget("removed")
	f.restoreBackups(backups[:1])
	f.StartStore(0)
	requireRunNames(t, f.Cluster, f.client, "kept")
}

func TestUpgradedDiskSavesItsHistoryBeforeItsFirstEpoch(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("run")
	f.stopGroup()
	directory := f.GetDirectory(0)
	requireSuccess(t, errors.Join(os.RemoveAll(filepath.Join(directory, "epochs")), os.RemoveAll(filepath.Join(directory, "histories"))))
	f.StartStore(0) // without a peer, it saves no epoch
	_, err := os.Stat(filepath.Join(directory, "histories", "0000000000000001"))
	requireSuccess(t, err)
}

func TestBackupWithoutFileTimesDuringAnUpgradeRevivesNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("removed")
	backup := f.createBackups()[0]
	f.removeLineage(backup)
	f.removeAndForget("removed")
	f.saveRun("kept")
	f.stopGroup()
	for _, index := range []int{1, 2} {
		f.removeLineage(f.GetDirectory(index))
		f.StartStore(index)
	}
	f.EraseStore(0)
	requireSuccess(t, os.CopyFS(f.GetDirectory(0), os.DirFS(backup)))
	f.StartStore(0)
	requireRunNames(t, f.Cluster, f.client, "kept")
}
