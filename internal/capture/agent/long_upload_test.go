package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

func newTestSpool(t *testing.T) *spool {
	return &spool{directory: t.TempDir(), quota: 1 << 30, logger: slog.Default(), metrics: newMetrics(nil, 0), blobs: map[event.Hash]*spooledBlob{}}
}

func startTestStream(t *testing.T, cluster *storetest.Cluster) *stream {
	ctx, cancel := context.WithCancel(t.Context())
	u := &uploader{ctx: ctx, stores: cluster.NewClient(pki.RoleAgent), logger: slog.Default(), metrics: newMetrics(nil, 0),
		spool: newTestSpool(t), encoderSlots: make(chan struct{}, 1)}
	t.Cleanup(func() {
		cancel()
		u.goroutines.Wait()
	})
	return u.serveStream(&stream{run: "run", origin: new(atomic.Pointer[string]), onReset: func() {}})
}

func newTestBlob(size int) *blob {
	content := make([]byte, size)
	return &blob{hash: sha256.Sum256(content), size: size, content: content}
}

func TestLongUploadHasHeartbeatsAndRestartsAfterRemoval(t *testing.T) {
	cluster := storetest.Start(t)
	s, admin := startTestStream(t, cluster), cluster.NewClient(pki.RoleAdmin)
	// The upload waits for another run's attempt, which does not end.
	stalled, attempt := newTestBlob(1000), make(chan struct{})
	defer close(attempt)
	stalled.firstAttempt.Store(&attempt)
	file := s.spool.writeFile(&spoolContent{Run: "run", Origin: "origin", Time: 1 << 62, segments: [][]byte{{1}}}, nil)
	s.addUpload(&upload{file: file, blobs: []*blob{stalled}})
	cluster.WaitUntil("the stream has heartbeats", func() bool {
		listing, err := admin.GetRun(t.Context(), "run")
		return err == nil && len(listing.Streams) == 1 && listing.Streams[0].Length > 1
	})
	stalled.firstAttempt.Store(nil)
	if err := admin.Remove(t.Context(), "run"); err != nil {
		t.Fatal(err)
	}
	cluster.WaitUntil("the upload for the removed stream is replaced by one that ends", s.isIdle)
}

func TestUploadOfProgramCountsAsProgress(t *testing.T) {
	const size = 5 << 20
	cluster := storetest.Start(t)
	s := startTestStream(t, cluster)
	s.addUpload(&upload{blobs: []*blob{newTestBlob(size)}})
	if cluster.WaitUntil("the upload is saved", s.isIdle); s.countProgress() < size>>20 {
		t.Errorf("the upload of %d bytes made progress %d times, expected at least once for each MiB", size, s.countProgress())
	}
}

func TestCopyOfBlobIsPreferredToItsLocation(t *testing.T) {
	copied := newTestBlob(1)
	located := &blob{hash: copied.hash, location: &blockLocation{source: new(fileSource)}}
	for _, blobs := range [][]*blob{{copied, located}, {located, copied}} {
		r := &run{blobs: map[event.Hash]int{}}
		r.addBlockBlob(blobs[0])
		r.addBlockBlob(blobs[1])
		if unlinked := new(stream).listUnlinked([]*upload{{blobs: blobs[:1]}, {blobs: blobs[1:]}}); r.batch.blobs[0] != copied || unlinked[0] != copied {
			t.Error("a block whose bytes were in a ring depends on its file")
		}
	}
}

// Release 0.3.0 did not sync the copies of blocks, so a power loss may have emptied them.
func TestSpooledBlockSurvivesLossOfItsCopy(t *testing.T) {
	cluster, block, path := storetest.Start(t), newTestBlob(fileBlockSize), filepath.Join(t.TempDir(), "image")
	s := startTestStream(t, cluster)
	block.location = &blockLocation{Path: []byte(path), Size: block.size, Reader: credentials{UID: uint32(os.Geteuid())}}
	spooled := s.spool.listBlobs(s.spool.writeFile(&spoolContent{Run: "run"}, []*blob{block}))
	if err := errors.Join(os.WriteFile(path, block.content, 0o600), os.Truncate(spooled[0].spoolPath, 0)); err != nil {
		t.Fatal(err)
	}
	s.addUpload(&upload{blobs: spooled})
	cluster.WaitUntil("the upload is saved", s.isIdle)
	if err := cluster.NewClient(pki.RoleAdmin).ReadBlob(t.Context(), quorum.Hash(block.hash), io.Discard); err != nil {
		t.Errorf("the block was not saved from its file: %v", err)
	}
}

type stalledReader struct {
	readCount atomic.Int64
	resumed   chan struct{}
}

func (r *stalledReader) Read([]byte) (int, error) {
	r.readCount.Add(1)
	<-r.resumed
	return 0, io.ErrUnexpectedEOF
}

func TestStalledDiskBlocksABoundedNumberOfSpoolWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, content := newTestSpool(t), &stalledReader{resumed: make(chan struct{})}
		var writers sync.WaitGroup
		for range 2 * maxConcurrentWriteCount {
			writers.Go(func() { _ = files.writeWithinQuota(filepath.Join(files.directory, "file"), 1, content) })
		}
		synctest.Wait()
		blockedCount := content.readCount.Load()
		close(content.resumed)
		if writers.Wait(); blockedCount != maxConcurrentWriteCount || content.readCount.Load() != 2*maxConcurrentWriteCount {
			t.Errorf("%d of %d writes were blocked at once, expected half of %d", blockedCount, content.readCount.Load(), 2*maxConcurrentWriteCount)
		}
	})
}
