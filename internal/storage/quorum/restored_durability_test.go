package quorum_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func countDirtyPages(t *testing.T, paths []string) (count uint64) {
	t.Helper()
	for _, path := range paths {
		file, err := os.Open(path)
		requireSuccess(t, err)
		var status unix.Cachestat_t
		err = unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &status, 0)
		if requireSuccess(t, file.Close()); err != nil {
			t.Skipf("cachestat: %v", err)
		}
		count += status.Dirty + status.Writeback
	}
	return count
}

func TestStoreSyncsARestoredDirectoryBeforeItServes(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveUnpinnedRun("run")
	backup := f.requireBackup()
	f.stopGroup()
	f.EraseStore(0)
	requireSuccess(t, os.CopyFS(f.GetDirectory(0), os.DirFS(backup)))
	f.StartStore(0)
	paths, _ := filepath.Glob(filepath.Join(f.GetDirectory(0), "objects-*", "*"))
	if count := countDirtyPages(t, paths); count > 0 || len(paths) == 0 {
		t.Errorf("%d pages of %d object files are not on the disk", count, len(paths))
	}
}
