package recording

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"

	"reprise/internal/model/event"
)

// Windows follow each other in time, and each has blocks of many processes. A reader of all processes therefore
// fetches whole windows ahead of its use, and waits for no round trip for each block.

const (
	// maxWindowCacheSize bounds the scratch files of a windowCache.
	maxWindowCacheSize = 256 << 20
	// A window from which minWindowReadCount blocks have been read is fetched whole, and so are the next windowReadAheadCount.
	minWindowReadCount, windowReadAheadCount = 4, 8
)

// windowCache keeps copies of the windows that were fetched last. It fetches each whole at most once, so reads that
// do not fit it cost at most twice their bytes. It is safe for concurrent use.
type windowCache struct {
	catalog *Catalog
	runName string
	// ctx ends the fetches in Close.
	ctx     context.Context
	cancel  context.CancelFunc
	fetches sync.WaitGroup

	mutex   sync.Mutex
	windows map[string]*cachedWindow
	// copies are the windows that have or will have a file, the oldest first. size is their sum.
	copies []*cachedWindow
	size   int64
}

type cachedWindow struct {
	size      int64
	readCount int
	// isFetched is nil before the fetch starts. Once it is closed, file is nil or has the content, or has been closed.
	isFetched chan struct{}
	file      *os.File
	isEvicted bool
}

func (c *Catalog) newWindowCache(runName string) *windowCache {
	ctx, cancel := context.WithCancel(context.Background())
	return &windowCache{catalog: c, runName: runName, ctx: ctx, cancel: cancel, windows: map[string]*cachedWindow{}}
}

// addWindow lets the cache fetch a window of at most size bytes whole.
func (c *windowCache) addWindow(name string, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.windows[name] = &cachedWindow{size: size}
}

// noteRead takes the window of a read and its successors. It returns the first, or nil if that is not being fetched.
func (c *windowCache) noteRead(names []string) *cachedWindow {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.windows[names[0]]
	if current == nil {
		return nil
	}
	if current.readCount++; current.readCount == minWindowReadCount && c.ctx.Err() == nil {
		for _, name := range names[:min(len(names), 1+windowReadAheadCount)] {
			if window := c.windows[name]; window != nil && window.isFetched == nil && window.size <= maxWindowCacheSize/8 {
				c.startFetch(name, window)
			}
		}
	}
	if current.isFetched == nil || current.isEvicted {
		return nil
	}
	return current
}

func (c *windowCache) startFetch(name string, window *cachedWindow) {
	window.isFetched, c.copies, c.size = make(chan struct{}), append(c.copies, window), c.size+window.size
	for c.size > maxWindowCacheSize {
		c.evictOldest()
	}
	c.fetches.Go(func() {
		defer close(window.isFetched)
		content := make([]byte, window.size)
		size, err := c.catalog.client.ReadDerived(c.ctx, c.runName, name, content, 0)
		if err != nil && !errors.Is(err, io.EOF) { // the read that needs a block reports a failure
			return
		}
		file, err := c.catalog.cache.CreateScratchFile()
		if err != nil {
			return
		}
		_, err = file.Write(content[:size])
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if window.file = file; err != nil || window.isEvicted {
			_ = file.Close() // it has no name
		}
	})
}

func (c *windowCache) evictOldest() {
	window := c.copies[0]
	c.copies, c.size, window.isEvicted = c.copies[1:], c.size-window.size, true
	if window.file != nil {
		_ = window.file.Close() // it has no name
	}
}

// close removes the copies. Later reads go to the stores.
func (c *windowCache) close() {
	c.mutex.Lock()
	for c.cancel(); len(c.copies) > 0; {
		c.evictOldest()
	}
	c.mutex.Unlock()
	c.fetches.Wait()
}

// windowReader reads the window with index among names.
type windowReader struct {
	ctx   context.Context
	cache *windowCache
	names []string
	index int
}

// ReadAt implements io.ReaderAt.
func (r windowReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if window := r.cache.noteRead(r.names[r.index:]); window != nil {
		select {
		case <-window.isFetched:
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
		if size, err := window.file.ReadAt(buffer, offset); err == nil {
			return size, nil
		}
	}
	return r.cache.catalog.client.ReadDerived(r.ctx, r.cache.runName, r.names[r.index], buffer, offset)
}

var (
	_ io.ReaderAt        = windowReader{}
	_ event.ScannableLog = (*Recording)(nil)
)

// BeginScan implements event.ScannableLog.
func (r *Recording) BeginScan() (end func()) {
	r.listing.Lock()
	run := r.listing.run
	r.listing.Unlock()
	if run == nil || len(r.pack.Load().Windows) == 0 {
		return func() {}
	}
	scanCache := r.catalog.newWindowCache(run.Name)
	for _, window := range ListWindows(run) {
		scanCache.addWindow(window.Name, int64(window.Size))
	}
	r.scanCache.Store(scanCache)
	return func() {
		r.scanCache.CompareAndSwap(scanCache, nil)
		scanCache.close()
	}
}

// ListFirstTimes implements event.ScannableLog.
func (r *Recording) ListFirstTimes(ctx context.Context) []int64 {
	source, processes, times := r.pack.Load(), make([]int, len(r.processes)), make([]int64, len(r.processes))
	for index := range processes {
		processes[index] = index
	}
	r.prefetchPages(source, processes)
	for index := range processes {
		blocks, err := r.listBlocks(ctx, source, index)
		if err != nil { // the reader of the process replaces the pack
			break
		} else if len(blocks) > 0 {
			times[index] = blocks[0].FirstTime
		}
	}
	return times
}
