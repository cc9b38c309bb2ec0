package quorum_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/storage/quorum"
)

func TestStoresDiscardTheDamagedObjectsOfABackup(t *testing.T) {
	t.Parallel()
	for _, copyCount := range []int{1, quorum.GroupSize} {
		for _, archiveCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("%d copies, ArchiveCount %d", copyCount, archiveCount), func(t *testing.T) {
				t.Parallel()
				checkRestoreOfDamagedBackup(t, copyCount, archiveCount)
			})
		}
	}
}

func checkRestoreOfDamagedBackup(t *testing.T, copyCount, archiveCount int) {
	f := newRestoreFixture(t, 1)
	f.archiveCount = archiveCount
	f.restartGroup(time.Hour)
	for index := range 20 {
		requireSuccess(t, f.client.PutRecord(t.Context(), fmt.Sprint("damaged", index), "record", []byte("original")))
	}
	requireWhole := f.saveUnpinnedRun("intact")
	backups := f.createBackups()
	for index, backup := range backups {
		paths, _ := filepath.Glob(filepath.Join(backup, "*", "*"))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			requireSuccess(t, err)
			requireSuccess(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("original"), []byte("modified")), 0o600))
		}
		if index >= copyCount {
			backups[index] = t.TempDir()
		}
	}
	f.stopGroup()
	f.restoreBackups(backups)
	f.restartGroup(time.Hour)
	f.WaitUntil("only the intact run is listed", func() bool {
		runs, isVerified, _ := f.client.ListRuns(t.Context(), "record") // it fails until then
		return isVerified && len(runs) == 1
	})
	requireWhole()
}
