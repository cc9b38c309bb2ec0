package quorum_test

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func sumObjectFileSizes(t *testing.T, directory string) (total int64) {
	requireSuccess(t, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || slices.Contains([]string{"journal", "lineage", "inventory", "epochs"}, entry.Name()) {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && !entry.IsDir() && entry.Name() != "running" && entry.Name() != "contacts" {
			total += info.Size()
		}
		return nil
	}))
	return total
}

func TestExpiryFreesSpaceAndKeepsSharedBlobs(t *testing.T) {
	f := newFaultFixture(t)
	shared, private := newBlob([]byte("shared")), newBlob(generateBytes(1, 1<<20))
	f.appendSegments(10, 100<<10)
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{shared, private}))
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "other", "owner", []quorum.Blob{shared}))
	f.WaitUntilReplicated()
	requireSuccess(t, f.client.ExpireRun(t.Context(), getRun(t, f.client, "run")))
	for index := range quorum.GroupSize {
		f.WaitUntil("the run's files are deleted", func() bool { return sumObjectFileSizes(t, f.GetDirectory(index)) < 4096 })
		requireSuccess(t, restrictToStore(t, f.client, index).ReadBlob(t.Context(), shared.Hash, io.Discard))
	}
	requireError(t, f.client.Pin(t.Context(), "run"), quorum.ErrNotFound)
}

// A client abandons its upload to the third store, where a part of it may arrive after the run has expired.
func TestLatePartOfAnUploadIsDeleted(t *testing.T) {
	f := newFaultFixture(t)
	connection := storerpc.NewDialer(f.IssueIdentity("uploader", pki.RoleAgent), nil)(f.Groups[0].Stores[0])
	defer connection.Close()
	part, _ := object.EncodeEntry(quorum.Position{}, object.Entry{Data: make([]byte, object.ChunkSize)})
	_, err := storerpc.Call(t.Context(), connection, &storerpc.Request{Method: storerpc.MethodAppend, Key: object.GetBlobKey(quorum.Hash{1}), Payload: [][]byte{part}})
	requireSuccess(t, err)
	f.WaitUntil("the part is deleted", func() bool { return sumObjectFileSizes(t, f.GetDirectory(0)) == 0 })
}

func TestPinAndNewDataStopExpiry(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(3, 100)
	snapshot := getRun(t, f.client, "run")
	requireSuccess(t, f.client.Pin(t.Context(), "run"))
	requireError(t, f.client.ExpireRun(t.Context(), snapshot), quorum.ErrPinned)
	requireSuccess(t, f.client.Pin(t.Context(), "run")) // the failed expiry left no intent
	requireSuccess(t, f.client.Unpin(t.Context(), "run"))
	f.appendSegments(1, 100)
	requireError(t, f.client.ExpireRun(t.Context(), snapshot), quorum.ErrRunChanged)
	f.requireThreeCopies()
	requireSuccess(t, f.client.ExpireRun(t.Context(), getRun(t, f.client, "run")))
	if run := getRun(t, f.client, "run"); !run.IsEmpty() {
		t.Errorf("expired run is %+v", run)
	}
}

func TestTombstoneSparesAStreamThatHasGrown(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(3, 100)
	snapshot := getRun(t, f.client, "run")
	f.StopStore(2)
	f.appendSegments(3, 100)
	requireSuccess(t, f.client.RemoveObjects(t.Context(), snapshot.Streams))
	f.StartStore(2)
	f.WaitUntilCaughtUp()
	f.requireThreeCopies()
}

func TestOldDiskRevivesNothing(t *testing.T) {
	f := newMemoryFixture(t)
	blob := newBlob([]byte("code"))
	f.appendSegments(3, 100)
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{blob}))
	f.WaitUntilReplicated()
	f.StopStore(0)
	requireSuccess(t, f.client.Remove(t.Context(), "run"))
	f.StartStore(0)
	if runs, _, err := f.client.ListRuns(t.Context()); err != nil || len(runs) != 0 {
		t.Fatalf("listed %v, %v; expected no run", runs, err)
	}
	f.WaitUntil("only the tombstone is left", func() bool {
		return f.GetStatus(0).ObjectCount == 1 && errors.Is(f.client.ReadBlob(t.Context(), blob.Hash, io.Discard), quorum.ErrNotFound)
	})
	writer, err := f.client.OpenStream("run", "stream", f.end)
	requireSuccess(t, err)
	end, err := writer.Append(f.segments[0])
	requireSuccess(t, err)
	requireError(t, writer.WaitUntilSaved(t.Context(), end.Length), quorum.ErrRemoved)
}

func TestRemovedRunCanBeWrittenAgain(t *testing.T) {
	f := newFaultFixture(t)
	blob := newBlob([]byte("code"))
	for range 3 {
		f.segments, f.end = nil, quorum.Position{}
		f.appendSegments(3, 100)
		requireSuccess(t, f.client.PutRecord(t.Context(), "run", "record", []byte("data")))
		requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{blob}))
		f.requireSealable(true)
		f.WaitUntilReplicated() // a store that lacks the last tombstone serves the removed generation
		f.requireThreeCopies()
		requireSuccess(t, f.client.ReadBlob(t.Context(), blob.Hash, io.Discard))
		if records := getRun(t, f.client, "run").Records; len(records) != 1 || string(records[0].Data) != "data" {
			t.Fatalf("records are %+v, expected one", records)
		}
		requireSuccess(t, f.client.Remove(t.Context(), "run"))
	}
}
