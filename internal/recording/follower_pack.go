package recording

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sort"

	"golang.org/x/sys/unix"

	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

const (
	// maxLocalSize is how much of the end of its pack a follower keeps on its disk, and how much of the pack or of
	// a derived file may be unsaved. The scan of the index reads the last seconds of the pack.
	maxLocalSize = 128 << 20
	// For a run that grows quickly it keeps the blocks of localExtensionCount extensions, up to maxLocalFactor times that.
	localExtensionCount, maxLocalFactor = 4, 8
	// maxUploadCount bounds the windows of the pack that are saved at once. There is one more than groups of stores.
	maxUploadCount = 4
)

// packWindows hold the first size bytes of a follower's pack. starts has the offset of each.
type packWindows struct {
	names  []string
	starts []int64
	size   int64
	tables packTables
}

// packTables locate the blockCount blocks that precede the offset end.
type packTables struct {
	saved      []pack.Table
	end        int64
	blockCount int
}

// A table has about tableBlockCount blocks, and a page of it tablePageBlockCount.
const tableBlockCount, tablePageBlockCount = 1 << 16, 128

// saveTables is savePackWindows, and then saves the locations of the blocks that no table has, if those are many.
// It must not run between the extension of a recording and its publication, whose cut blocks no table has.
func (f *Follower) saveTables(ctx context.Context) error {
	f.packMutex.Lock()
	defer f.packMutex.Unlock()
	err := f.savePackWindowsLocked(ctx)
	windows, minCount := f.packWindows, f.catalog.tableBlockCount
	if err != nil || f.pack.CountBlocks()-windows.tables.blockCount < minCount {
		return err
	}
	tables := packTables{slices.Clip(windows.tables.saved), windows.size, f.pack.CountBlocks()}
	for _, listed := range pack.SplitByBlockCount(f.pack.ListBlocksFrom(windows.tables.end), minCount+minCount/2) {
		for _, process := range listed {
			windows.locateBlocks(process.Blocks)
		}
		content, pages, err := pack.EncodeTable(ctx, listed, tablePageBlockCount)
		table := pack.Table{Pages: pages}
		if err == nil {
			table.Window, err = f.saveWindow(ctx, "", quorum.NewBytesContent(content))
		}
		if err != nil {
			return err
		}
		tables.saved = append(tables.saved, table)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.packWindows.tables = tables
	return nil
}

// windowUpload is a window that is being saved. name and err are set once isDone is closed.
type windowUpload struct {
	end    int64
	isDone chan struct{}
	name   string
	err    error
}

func (f *Follower) getPackWindows() packWindows {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.packWindows
}

// savePackWindows saves the blocks that no window has.
func (f *Follower) savePackWindows(ctx context.Context) error {
	f.packMutex.Lock()
	defer f.packMutex.Unlock()
	return f.savePackWindowsLocked(ctx)
}

func (f *Follower) savePackWindowsLocked(ctx context.Context) error {
	if err := f.startUploads(ctx, 1); err != nil {
		return err
	}
	return f.finishUploads(0)
}

// startUploads saves windows of about maxWindowSize in the background, while minSize bytes are in none.
func (f *Follower) startUploads(ctx context.Context, minSize int64) error {
	for {
		start := f.packWindows.size
		if len(f.uploads) > 0 {
			start = f.uploads[len(f.uploads)-1].end
		}
		if f.pack.GetSize()-start < minSize {
			return nil
		} else if err := f.finishUploads(min(len(f.catalog.client.GetGroups()), maxUploadCount-1)); err != nil {
			return err
		}
		upload := &windowUpload{end: f.pack.FindBlockEnd(start + f.maxWindowSize), isDone: make(chan struct{})}
		f.uploads = append(f.uploads, upload)
		go func() {
			defer close(upload.isDone)
			upload.name, upload.err = f.saveWindow(ctx, "", newFileContent(f.packFile, start, upload.end))
		}()
	}
}

// finishUploads waits until at most maxCount remain. After an error none does, and the later ones are left unused.
func (f *Follower) finishUploads(maxCount int) (err error) {
	for ; len(f.uploads) > maxCount || err != nil && len(f.uploads) > 0; f.uploads = f.uploads[1:] {
		upload := f.uploads[0]
		<-upload.isDone
		if err = cmp.Or(err, upload.err); err == nil {
			f.pack.ForgetBlockEnds(upload.end)
			f.addPackWindow(upload.name, upload.end)
		}
	}
	return err
}

func (f *Follower) addPackWindow(name string, end int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	windows := &f.packWindows
	f.windowCache.addWindow(name, end-windows.size)
	windows.names, windows.starts, windows.size = append(windows.names, name), append(windows.starts, windows.size), end
}

// inheritWindows gives a follower without a pack that of its predecessor.
func (f *Follower) inheritWindows(windows packWindows) {
	for index, name := range windows.names {
		if index+1 < len(windows.starts) {
			f.addPackWindow(name, windows.starts[index+1])
		} else {
			f.addPackWindow(name, windows.size)
		}
	}
	f.packWindows.tables = windows.tables
	f.localStart.Store(windows.size)
}

// limitLocalPack follows each block that is written, so that windows are saved while the next ones are packed, and
// a follower that is far behind does not fill its disk.
func (f *Follower) limitLocalPack(ctx context.Context) error {
	isFull := f.pack.GetSize()-f.packWindows.size >= f.maxLocalSize
	if f.hasUploadFailed && !isFull { // the end of the extension tries again
		return nil
	}
	windowCount := len(f.packWindows.names)
	err := f.startUploads(ctx, f.maxWindowSize)
	if isFull && err == nil {
		err = f.savePackWindowsLocked(ctx)
	}
	if len(f.packWindows.names) > windowCount {
		f.releaseSavedBlocks()
	}
	if f.hasUploadFailed = err != nil; isFull {
		return err
	}
	return nil
}

// releaseSavedBlocks frees the disk space of the saved windows that the pipelines have probably read.
func (f *Follower) releaseSavedBlocks() {
	keptSize := min(max(localExtensionCount*f.extensionSize, f.maxLocalSize), maxLocalFactor*f.maxLocalSize)
	starts := f.packWindows.starts
	count := sort.Search(len(starts), func(index int) bool { return starts[index] > f.packWindows.size-keptSize })
	if count > 0 && starts[count-1] > f.localStart.Load() {
		f.releaseMutex.Lock()
		f.localStart.Store(starts[count-1])
		f.releaseMutex.Unlock()
		releasePrefix(f.packFile, starts[count-1])
	}
}

// releasePrefix frees the disk space of the first size bytes of a scratch file, if its file system can.
func releasePrefix(file *os.File, size int64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, size)
}

// followerPack reads the blocks of a follower's pack from its file or from its windows.
type followerPack struct {
	ctx      context.Context
	follower *Follower
}

// ReadAt implements io.ReaderAt for one block.
func (p followerPack) ReadAt(buffer []byte, offset int64) (int, error) {
	f := p.follower
	if f.releaseMutex.RLock(); offset >= f.localStart.Load() {
		defer f.releaseMutex.RUnlock()
		return f.packFile.ReadAt(buffer, offset)
	}
	f.releaseMutex.RUnlock()
	windows := f.getPackWindows()
	index := sort.Search(len(windows.starts), func(window int) bool { return windows.starts[window] > offset }) - 1
	return windowReader{p.ctx, f.windowCache, windows.names, index}.ReadAt(buffer, offset-windows.starts[index])
}
