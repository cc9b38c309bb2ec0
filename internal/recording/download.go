package recording

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"sync"

	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
	"reprise/internal/storage/quorum"
)

// priority orders the downloads of a recording.
type priority int

const (
	priorityAwaited priority = iota // a caller is blocked on it
	prioritySoon
	priorityLater
	priorityCount
)

const (
	// A request takes one slot, and one more for each slotSize bytes of ranges. Prefetching gets maxPrefetchSlotCount:
	// 12 MB fill 200 MB/s at a round trip of 60 ms, and delay an awaited request by no more than that.
	slotSize, maxPrefetchSlotCount, maxSlotCount = 128 << 10, 96, 160
	// A request has at most maxBatchCount ranges, and ends at maxBatchSize bytes.
	maxBatchCount, maxBatchSize = 256, 1 << 20
	// maxUnclaimedSize bounds the prefetched content that stays in memory. The cache has the rest.
	maxUnclaimedSize = 32 << 20
)

// storedContent says where the stores have the content with a hash: in window, if that has a name, or else in blob.
type storedContent struct {
	hash, blob event.Hash
	window     windowRange
	// isCompressed says that they hold it as a zstd frame.
	isCompressed bool
	// onPrefetch, if not nil, receives the content once it has been prefetched. It must not block.
	onPrefetch func(content []byte)
}

func newStoredBlob(hash event.Hash) storedContent { return storedContent{hash: hash, blob: hash} }

// decodeContent verifies what the stores have sent.
func (s *storedContent) decodeContent(stored []byte) (content []byte, err error) {
	if content = stored; s.isCompressed {
		if content, err = getChunkDecompressor().DecodeAll(stored, nil); err != nil {
			return nil, fmt.Errorf("%w: %w", cache.ErrHashMismatch, err)
		}
	}
	if isVerified := s.window.Window == "" && !s.isCompressed; !isVerified && sha256.Sum256(content) != s.hash {
		return nil, fmt.Errorf("blob %s: %w", s.hash, cache.ErrHashMismatch)
	}
	return content, nil
}

type download struct {
	storedContent
	isStarted, isAwaited bool
	// done is closed once content or err is set.
	done    chan struct{}
	content []byte
	err     error
}

// downloader brings the blocks, chunks and blobs of one recording into the cache. It keeps many requests in flight,
// and puts all ranges of windows that are waiting for a slot into one request.
type downloader struct {
	client  *quorum.Client
	cache   *cache.Cache
	runName string
	// getBlockFile, unless it is nil, opens the file for small blocks. That returns nil after an error.
	getBlockFile func() *cache.BlockFile
	// ctx outlives a canceled caller, since others may be waiting for its download.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	outage outageDetector

	mutex     sync.Mutex
	downloads map[event.Hash]*download // those that are queued, in flight or unclaimed
	queues    [priorityCount][]*download
	slotCount int
	// prefetched has the finished downloads that nobody was waiting for, oldest first. Their size is prefetchedSize.
	prefetched     []*download
	prefetchedSize int
}

func (c *Catalog) newDownloader(runName string) *downloader {
	created := &downloader{client: c.client, cache: c.cache, runName: runName, downloads: map[event.Hash]*download{}}
	created.ctx, created.cancel = context.WithCancel(context.Background())
	return created
}

// blobCache is a cache.Cache or a cache.BlockFile.
type blobCache interface {
	HasBlob(hash event.Hash) bool
	FindBlob(hash event.Hash) (content []byte, isCached bool)
	AddBlob(hash event.Hash, content []byte)
}

// useBlockFile makes the downloader keep small blocks in one file in directory.
func (d *downloader) useBlockFile(directory string) (closeFile func()) {
	var once sync.Once
	var file *cache.BlockFile
	d.getBlockFile = func() *cache.BlockFile {
		once.Do(func() { file, _ = d.cache.OpenBlockFile(directory) }) // the blocks then become ordinary blobs
		return file
	}
	return func() {
		if once.Do(func() {}); file != nil {
			_ = file.Close()
		}
	}
}

func (d *downloader) selectCache(stored *storedContent) blobCache {
	isSmallBlock := stored.window.Window != "" && !stored.isCompressed && stored.window.Size <= cache.MaxBlockSize
	if isSmallBlock && d.getBlockFile != nil && !d.cache.HoldsNoBlobs && d.getBlockFile() != nil {
		return d.getBlockFile()
	}
	return d.cache
}

// close ends all transfers. Nothing is written to the cache afterwards.
func (d *downloader) close() {
	d.mutex.Lock()
	d.cancel()
	d.mutex.Unlock()
	d.tasks.Wait()
}

// startTask runs task in the background, unless the downloader is closed.
func (d *downloader) startTask(task func(ctx context.Context)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ctx.Err() == nil {
		d.tasks.Go(func() { task(d.ctx) })
	}
}

// fetchContent returns content from the cache, or else from the stores. The caller must not modify it.
func (d *downloader) fetchContent(ctx context.Context, stored storedContent) ([]byte, error) {
	d.mutex.Lock()
	awaited := d.downloads[stored.hash]
	d.mutex.Unlock()
	if awaited == nil {
		if content, isCached := d.selectCache(&stored).FindBlob(stored.hash); isCached {
			return content, nil
		}
	}
	d.mutex.Lock()
	if awaited == nil {
		awaited = d.addDownloadLocked(stored)
	}
	if awaited.isAwaited = true; !awaited.isStarted {
		d.queues[priorityAwaited] = append(d.queues[priorityAwaited], awaited)
		d.startRequestsLocked()
	}
	d.mutex.Unlock()
	select {
	case <-awaited.done:
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.forgetLocked(awaited)
		return awaited.content, awaited.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-d.ctx.Done():
		return nil, fmt.Errorf("read from a recording of run %q: %w", d.runName, os.ErrClosed)
	}
}

// prefetchContents queues what the cache lacks. The read that needs the content reports a failure.
func (d *downloader) prefetchContents(urgency priority, contents []storedContent) {
	var missing []storedContent
	for _, stored := range contents {
		if !d.selectCache(&stored).HasBlob(stored.hash) {
			missing = append(missing, stored)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, stored := range missing {
		if d.downloads[stored.hash] == nil {
			d.queues[urgency] = append(d.queues[urgency], d.addDownloadLocked(stored))
		}
	}
	d.startRequestsLocked()
}

func (d *downloader) addDownloadLocked(stored storedContent) *download {
	if d.downloads[stored.hash] == nil {
		d.downloads[stored.hash] = &download{storedContent: stored, done: make(chan struct{})}
	}
	return d.downloads[stored.hash]
}

func (d *downloader) forgetLocked(finished *download) {
	if d.downloads[finished.hash] == finished {
		delete(d.downloads, finished.hash)
	}
}

func (d *downloader) startRequestsLocked() {
	for urgency, limit := range [priorityCount]int{maxSlotCount, maxPrefetchSlotCount, maxPrefetchSlotCount} {
		for d.slotCount < limit && len(d.queues[urgency]) > 0 && d.ctx.Err() == nil {
			batch, size := takeBatch(&d.queues[urgency])
			if len(batch) == 0 {
				continue
			}
			slotCount := 1 + size/slotSize
			d.slotCount += slotCount
			d.tasks.Go(func() {
				d.downloadBatch(batch)
				d.mutex.Lock()
				defer d.mutex.Unlock()
				d.slotCount -= slotCount
				d.startRequestsLocked()
			})
		}
	}
}

// takeBatch removes the downloads of one request from queue: one blob, or ranges of size bytes in all.
func takeBatch(queue *[]*download) (batch []*download, size int) {
	for len(*queue) > 0 && len(batch) < maxBatchCount {
		next := (*queue)[0]
		isBlob := next.window.Window == ""
		if !next.isStarted && len(batch) > 0 && (isBlob || size+next.window.Size > maxBatchSize) {
			break
		}
		if (*queue)[0], *queue = nil, (*queue)[1:]; next.isStarted {
			continue
		}
		if next.isStarted, batch, size = true, append(batch, next), size+next.window.Size; isBlob {
			break
		}
	}
	return batch, size
}

func (d *downloader) downloadBatch(batch []*download) {
	if first := batch[0]; first.window.Window == "" || first.window.Size > maxBatchSize {
		d.downloadChecked(first)
		return
	}
	ranges := make([]quorum.Range, len(batch))
	for index, next := range batch {
		ranges[index] = quorum.Range{Name: next.window.Window, Offset: uint64(next.window.Offset), Size: uint64(next.window.Size)}
	}
	var contents [][]byte
	err := d.outage.runRead(func() (err error) {
		contents, err = d.client.ReadRanges(d.ctx, d.runName, ranges)
		return err
	})
	if errors.Is(err, quorum.ErrStoresSilent) { // for any other error, downloadChecked finds the range that caused it
		for _, next := range batch {
			d.finishDownload(next, nil, err)
		}
		return
	}
	var failed []*download
	for index, next := range batch {
		if content, err := next.decodeContent(contents[index]); err == nil {
			d.finishDownload(next, content, nil)
		} else {
			failed = append(failed, next)
		}
	}
	var retries sync.WaitGroup
	for _, next := range failed {
		retries.Go(func() { d.downloadChecked(next) })
	}
	retries.Wait()
}

// downloadChecked reads whole entries, so that a store with a damaged or missing copy is replaced by the next.
func (d *downloader) downloadChecked(next *download) {
	var content []byte
	err := d.outage.runRead(func() (err error) {
		if next.window.Window == "" {
			content, err = downloadBlob(d.ctx, d.client, d.runName, next.blob)
		} else {
			content, err = readWindow(d.ctx, d.client, d.runName, next.window)
		}
		return err
	})
	if err == nil {
		content, err = next.decodeContent(content)
	}
	d.finishDownload(next, content, err)
}

func (d *downloader) finishDownload(finished *download, content []byte, err error) {
	if err == nil {
		d.selectCache(&finished.storedContent).AddBlob(finished.hash, content)
	}
	d.mutex.Lock()
	finished.content, finished.err = content, err
	isPrefetched := !finished.isAwaited && err == nil
	if isPrefetched {
		d.prefetched, d.prefetchedSize = append(d.prefetched, finished), d.prefetchedSize+len(content)
	} else {
		d.forgetLocked(finished)
	}
	for d.prefetchedSize > maxUnclaimedSize {
		oldest := d.prefetched[0]
		d.prefetched[0], d.prefetched, d.prefetchedSize = nil, d.prefetched[1:], d.prefetchedSize-len(oldest.content)
		d.forgetLocked(oldest)
	}
	d.mutex.Unlock()
	close(finished.done)
	if isPrefetched && finished.onPrefetch != nil {
		finished.onPrefetch(content)
	}
}
