package quorum_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/storage/quorum"
	"reprise/testbed/knownissue"
)

// restoreBackupThatSpansArchiving copies the directories in the order of their names, as rsync does, and has the stores archive
// in the middle. A store that stops writes a checkpoint.
func (f *restoreFixture) restoreBackupThatSpansArchiving() {
	var backups []string
	for range quorum.GroupSize {
		backups = append(backups, f.t.TempDir())
	}
	copyDirectories := func(isFirstPart bool) {
		f.stopGroup()
		for index, backup := range backups {
			entries, err := os.ReadDir(f.GetDirectory(index))
			requireSuccess(f.t, err)
			for _, entry := range entries {
				if entry.IsDir() && (entry.Name() < "objects") == isFirstPart {
					f.copyDirectory(filepath.Join(f.GetDirectory(index), entry.Name()), filepath.Join(backup, entry.Name()))
				}
			}
		}
	}
	copyDirectories(true)
	f.archiveCount = 1
	f.restartGroup(time.Hour)
	f.saveRun("during the backup")
	copyDirectories(false)
	f.restoreBackups(backups)
	f.restartGroup(time.Hour)
}

func TestBackupOfRunningStoresHasObjectsOlderThanArchiveDelay(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.archiveDelay = -time.Second
	f.restartGroup(time.Hour)
	f.saveRun("old")
	f.restoreBackupThatSpansArchiving()
	if getRun(t, f.client, "old").IsEmpty() {
		t.Fatal("the run is lost")
	}
}

func TestBackupOfRunningStoresHasRecentObjects(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("recent")
	f.restoreBackupThatSpansArchiving()
	var err error
	if getRun(t, f.client, "recent").IsEmpty() {
		err = errors.New("the run is lost")
	}
	knownissue.ExpectFailure(t, "backup-of-running-store-omits-recent-runs", "the run is lost", err)
}
