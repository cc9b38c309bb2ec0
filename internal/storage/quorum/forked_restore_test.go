package quorum_test

import (
	"errors"
	"testing"
	"time"

	"reprise/testbed/knownissue"
)

// TestBackupWithoutLineageRevivesNothing gives the stores the same evidence, and requires that they empty the disk.
func TestLaterBackupsDoNotEmptyAnUnusedDiskWithoutLineage(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("first")
	older := f.createBackups()
	f.advanceEpoch()
	f.advanceEpoch()
	newer := f.createBackups()
	f.restoreBackups(older)
	f.restartGroup(time.Hour)
	f.saveRun("after the restore")
	f.stopGroup()
	f.restoreBackups(newer[:2])
	f.removeLineage(f.GetDirectory(2))
	f.backdateFiles(f.GetDirectory(2))
	f.restartGroup(time.Hour)
	var err error
	if getRun(t, f.client, "after the restore").IsEmpty() {
		err = errors.New("the run is lost")
	}
	knownissue.ExpectFailure(t, "two-backups-empty-unused-old-disk", "the run is lost", err)
}
