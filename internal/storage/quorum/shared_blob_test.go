package quorum_test

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"reprise/internal/storage/quorum"
)

// The count of a blob's archived links changes in memory, and enters the index with a commit.
func TestSharedBlobOutlastsAllButItsLastArchivedLinkAcrossRestarts(t *testing.T) {
	f := newArchiveFixture(t)
	readShared := func(index int) error {
		return restrictToStore(t, f.client, index).ReadBlob(t.Context(), newBlob([]byte("shared")).Hash, io.Discard)
	}
	for index := range archivedRunCount - 1 {
		run := fmt.Sprint("run", index)
		requireSuccess(t, f.client.Remove(t.Context(), run))
		if delete(f.streams, run); index%4 == 0 {
			f.StopStore(index % quorum.GroupSize)
			f.StartStore(index % quorum.GroupSize)
			f.WaitUntilCaughtUp()
		}
	}
	f.requireRuns()
	for index := range quorum.GroupSize {
		own := newBlob(getRunContent(fmt.Sprint("run", archivedRunCount-2)))
		f.WaitUntil("the last removal's own blob is deleted", func() bool {
			return errors.Is(restrictToStore(t, f.client, index).ReadBlob(t.Context(), own.Hash, io.Discard), quorum.ErrNotFound)
		})
		requireSuccess(t, readShared(index))
	}
	requireSuccess(t, f.client.Remove(t.Context(), fmt.Sprint("run", archivedRunCount-1)))
	for index := range quorum.GroupSize {
		f.WaitUntil("the shared blob is deleted", func() bool { return errors.Is(readShared(index), quorum.ErrNotFound) })
	}
}
