package quorum_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Release 0.1.0 has only object files and a lock file, so such an extraction leaves no other trace.
func TestObjectFilesThatAreAddedFromABackupReviveNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, f.GetDirectory(0), 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system has no creation times")
	}
	f.saveRun("removed")
	directories, _ := filepath.Glob(filepath.Join(f.createBackups()[0], "objects-*"))
	f.removeAndForget("removed")
	f.saveRun("later")
	f.StopStore(0)
	requireSuccess(t, exec.CommandContext(t.Context(), "cp", append([]string{"-au", "-t", f.GetDirectory(0)}, directories...)...).Run())
	f.StartStore(0)
	f.WaitUntilCaughtUp()
	f.WaitUntilReplicated()
	if !getRun(t, f.client, "removed").IsEmpty() {
		t.Error("the removed run exists")
	}
	if getRun(t, f.client, "later").IsEmpty() {
		t.Error("the later run is lost")
	}
}
