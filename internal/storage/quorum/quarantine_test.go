package quorum_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
)

// waitUntilQuarantined takes elements of the form STORE/RUN.
func (f *restoreFixture) waitUntilQuarantined(expected ...string) {
	f.t.Helper()
	var actual []string
	defer func() {
		if f.t.Failed() {
			f.t.Logf("the quarantined runs are %q, expected %q", actual, expected)
		}
	}()
	f.WaitUntil("the expected runs are quarantined", func() bool {
		runs, err := f.client.ListQuarantined(f.t.Context())
		actual = nil
		for _, run := range runs {
			actual = append(actual, run.StoreName+"/"+run.Run)
		}
		return err == nil && slices.Equal(actual, expected)
	})
}

// saveWholeRun saves a pinned run with a stream and two blobs, and returns a function that requires all of that on each store.
func (f *restoreFixture) saveWholeRun(name string, blobSize int) (requireWhole func()) {
	segments := []quorum.Segment{{Data: []byte("secret of " + name)}}
	contents := [][]byte{[]byte("shared"), append([]byte("secret of "+name), generateBytes(1, blobSize)...)}
	stream, _ := saveSegments(f.t, f.client, name, "stream", quorum.Position{}, segments)
	requireSuccess(f.t, f.client.SaveBlobs(f.t.Context(), name, "stream/", []quorum.Blob{newBlob(contents[0]), newBlob(contents[1])}))
	requireSuccess(f.t, f.client.Pin(f.t.Context(), name))
	f.saveRun(name)
	return func() {
		f.t.Helper()
		f.WaitUntilReplicated()
		for index := range quorum.GroupSize {
			restricted := restrictToStore(f.t, f.client, index)
			requireSegments(f.t, restricted, stream, segments)
			for _, expected := range contents {
				var actual bytes.Buffer
				requireSuccess(f.t, restricted.ReadBlob(f.t.Context(), newBlob(expected).Hash, &actual))
			}
			if !getRun(f.t, restricted, name).IsPinned {
				f.t.Errorf("store %d has no pin of run %q", index, name)
			}
		}
	}
}

func (f *restoreFixture) hasText(index int, text string) bool {
	return exec.CommandContext(f.t.Context(), "grep", "-rq", text, f.GetDirectory(index)).Run() == nil
}

// TestBackupWithoutLineageRevivesNothing gives the stores the same evidence, and requires that they do not list the run.
func TestOnlyCopyOnADiskWithoutLineageCanBeRestored(t *testing.T) {
	t.Parallel()
	for name, indexes := range map[string][]int{"one disk": {2}, "all disks": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newRestoreFixture(t, 1)
			f.saveRun("first")
			older := f.createBackups()
			f.advanceEpoch()
			f.advanceEpoch()
			newer := f.createBackups()
			f.restoreBackups(older)
			f.archiveCount = 1
			f.restartGroup(time.Hour)
			requireWhole := f.saveWholeRun("only copy", 5<<20)
			f.stopGroup()
			f.restoreBackups(newer[:2])
			for _, index := range indexes {
				f.removeLineage(f.GetDirectory(index))
			}
			f.backdateFiles(f.GetDirectory(2))
			f.restartGroup(time.Hour)
			requireRunNames(t, f.Cluster, f.client, "first")
			f.restartGroup(time.Hour)
			f.waitUntilQuarantined("store3/only copy")

			requireError(t, f.NewClient(pki.RoleReader).RestoreQuarantined(t.Context(), "store3", "only copy"), quorum.ErrDenied)
			requireError(t, f.NewClient(pki.RoleReader).DeleteQuarantine(t.Context(), "store3"), quorum.ErrDenied)
			requireSuccess(t, f.client.RestoreQuarantined(t.Context(), "store3", "only copy"))
			requireWhole()
			requireRunNames(t, f.Cluster, f.client, "first", "only copy")
			if f.GetStatus(2).HasQuarantine {
				t.Error("the empty quarantine is still reported")
			}
		})
	}
}

// Only the file times, which a store ignores, tell these disks from an old backup.
func TestLaterBackupsLoseNothingOfARecentDiskWithoutLineage(t *testing.T) {
	t.Parallel()
	for name, indexes := range map[string][]int{"one disk with an old history": {2}, "all disks": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSecondRestore(newRestoreFixture(t, 1), func(f *restoreFixture, backups []string) {
				f.stopGroup()
				f.restoreBackups(backups)
				for _, index := range indexes {
					f.removeLineage(f.GetDirectory(index))
				}
				if len(indexes) == 1 {
					f.backdateFiles(filepath.Join(f.GetDirectory(2), "histories"))
				}
				f.restartGroup(time.Hour)
				f.waitUntilQuarantined("store3/third")
				requireSuccess(t, f.client.RestoreQuarantined(t.Context(), "store3", "third"))
			})
		})
	}
}

func TestQuarantineKeepsNothingOfARunThatIsRemovedLater(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	for _, name := range []string{"expired", "kept", "reused"} {
		f.saveWholeRun(name, 10)
	}
	requireSuccess(t, f.client.Unpin(t.Context(), "reused")) // a store deletes no pinned run from its quarantine by itself
	_, end := saveSegments(t, f.client, "growing", "stream", quorum.Position{}, []quorum.Segment{{Data: []byte("secret of growing")}})
	f.WaitUntilReplicated()
	backups := f.createBackups()
	saveSegments(t, f.client, "growing", "stream", end, generateSegments(1, 10))
	requireSuccess(t, f.client.Remove(t.Context(), "reused"))
	f.removeAndForget("expired")
	segments := generateSegments(2, 10)
	reused, _ := saveSegments(t, f.client, "reused", "stream", quorum.Position{}, segments)
	f.WaitUntilReplicated()
	f.restoreBackups(backups[:1])
	f.StartStore(0)
	requireRunNames(t, f.Cluster, f.client, "growing", "kept", "reused")
	requireSegments(t, restrictToStore(t, f.client, 0), reused, segments)
	f.waitUntilQuarantined("store1/expired", "store1/reused")

	for _, name := range []string{"growing", "kept", "reused"} {
		requireSuccess(t, f.client.Remove(t.Context(), name))
		f.WaitUntil("no file has bytes of run "+name, func() bool { return !f.hasText(0, "secret of "+name) })
	}
	f.waitUntilQuarantined("store1/expired")
	requireSuccess(t, f.client.DiscardQuarantined(t.Context(), "store1", "expired"))
	if f.hasText(0, "secret of") || f.GetStatus(0).HasQuarantine {
		t.Error("the discarded run is still on the disk")
	}
}

func TestQuarantineCountsTowardTheQuota(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveWholeRun("expired", 100_000)
	backups := f.createBackups()
	f.removeAndForget("expired")
	f.restoreBackups(backups[:1])
	f.quota = 100_000
	f.StartStore(0)
	f.waitUntilQuarantined("store1/expired")
	f.WaitUntilCaughtUp() // an empty store is not writable until it has reached a peer, whatever its quota
	if status := f.GetStatus(0); status.IsWritable || status.IsJoining || status.QuarantinedBytes < f.quota || status.StoredBytes >= f.quota {
		t.Fatalf("the status is %+v, expected a store that is full only with its quarantine", status)
	}
	requireSuccess(t, f.client.DeleteQuarantine(t.Context(), "store1"))
	if status := f.GetStatus(0); !status.IsWritable || status.HasQuarantine || f.hasText(0, "secret of") {
		t.Fatalf("the status is %+v, or the run is still on the disk", status)
	}
}

// A backup of release 0.1.0 has only object files and a journal, so extracting it leaves no other trace.
func TestFilesThatAreAddedFromABackupAreQuarantined(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"objects-*", "journal"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			f := newRestoreFixture(t, 1)
			f.restartGroup(time.Hour) // the next checkpoint is then that of the stop
			f.restartGroup(time.Hour)
			requireWhole := f.saveWholeRun("removed", 10)
			backup := t.TempDir()
			f.copyDirectory(filepath.Join(f.GetDirectory(0), "journal"), filepath.Join(backup, "journal"))
			f.copyDirectory(f.createBackups()[0], backup)
			f.removeAndForget("removed")
			requireKept := f.saveWholeRun("kept", 1<<20)
			f.StopStore(0)
			directories, _ := filepath.Glob(filepath.Join(backup, pattern))
			arguments := append([]string{"-ru", "-t", f.GetDirectory(0)}, directories...)
			requireSuccess(t, exec.CommandContext(t.Context(), "cp", arguments...).Run())
			f.StartStore(0)
			requireRunNames(t, f.Cluster, f.client, "kept")
			f.waitUntilQuarantined("store1/removed")
			requireSuccess(t, f.client.RestoreQuarantined(t.Context(), "store1", "removed"))
			requireWhole()
			requireKept()
		})
	}
}

func TestCurrentDisksWithOtherFileTimesQuarantineNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	requireWhole := f.saveWholeRun("kept", 10)
	f.saveRun("removed")
	f.removeAndForget("removed")
	f.stopGroup()
	for index := range quorum.GroupSize {
		directory := f.GetDirectory(index)
		requireSuccess(t, os.Rename(directory, directory+".old"))
		requireSuccess(t, os.CopyFS(directory, os.DirFS(directory+".old")))
	}
	f.backdateFiles(f.GetDirectory(0))
	f.StartStore(0)
	if getRun(t, f.client, "kept").IsEmpty() || f.GetStatus(0).HasQuarantine {
		t.Fatal("the store does not serve its run without a peer")
	}
	f.restartGroup(time.Hour)
	requireWhole()
}

// A store's unit starts it before the operator has restored its data.
func TestDataOfTheFirstReleaseThatIsAddedToANewGroupIsServed(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.restartGroup(time.Hour)
	f.stopGroup()
	requireSuccess(t, exec.CommandContext(t.Context(), "tar", "--extract", "--no-same-owner",
		"--file", "../../../test/formats/testdata/version1/stores.tar.gz", "--directory", filepath.Dir(f.GetDirectory(0))).Run())
	f.restartGroup(time.Hour)
	requireRunNames(t, f.Cluster, f.client, "fixture")
}
