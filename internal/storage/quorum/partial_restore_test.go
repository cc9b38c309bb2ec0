package quorum_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"reprise/testbed/knownissue"
)

// Release 0.1.0 has only object files and a lock file, so such an extraction leaves no other trace.
func TestObjectFilesThatAreAddedFromABackupReviveNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("removed")
	directories, _ := filepath.Glob(filepath.Join(f.createBackups()[0], "objects-*"))
	f.removeAndForget("removed")
	f.StopStore(0)
	requireSuccess(t, exec.CommandContext(t.Context(), "cp", append([]string{"-au", "-t", f.GetDirectory(0)}, directories...)...).Run())
	f.StartStore(0)
	f.WaitUntilCaughtUp()
	f.WaitUntilReplicated()
	var err error
	if !getRun(t, f.client, "removed").IsEmpty() {
		err = errors.New("the removed run exists")
	}
	knownissue.ExpectFailure(t, "non-overwriting-restore-revives-runs", "the removed run exists", err)
}
