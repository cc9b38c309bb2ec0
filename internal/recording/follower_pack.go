package recording

import (
	"context"
	"os"
	"sort"

	"golang.org/x/sys/unix"
)

// maxLocalSize is how much of the end of its pack a follower keeps on its disk, and how much of the pack or of
// a derived file it writes before it saves that. The scan of the index reads the last seconds of the pack.
const maxLocalSize = 128 << 20

// packWindows hold the first size bytes of a follower's pack. starts has the offset of each.
type packWindows struct {
	names  []string
	starts []int64
	size   int64
}

// savePackWindows saves the blocks that no window has, in windows of about maxWindowSize.
func (f *Follower) savePackWindows(ctx context.Context) error {
	for f.packWindows.size < f.pack.GetSize() {
		end := f.pack.FindBlockEnd(f.packWindows.size + f.maxWindowSize)
		name, err := f.saveWindow(ctx, "", newFileContent(f.packFile, f.packWindows.size, end))
		if err != nil {
			return err
		}
		f.pack.ForgetBlockEnds(end)
		f.addPackWindow(name, end)
	}
	return nil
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
	f.localStart.Store(windows.size)
}

// limitLocalPack follows each block that is written, so that a follower that is far behind does not fill its disk.
func (f *Follower) limitLocalPack(ctx context.Context) error {
	if f.pack.GetSize()-f.packWindows.size < f.maxLocalSize {
		return nil
	}
	err := f.savePackWindows(ctx)
	f.releaseSavedBlocks()
	return err
}

// releaseSavedBlocks frees the disk space of the saved windows that precede the last maxLocalSize bytes. No block may be being read.
func (f *Follower) releaseSavedBlocks() {
	starts := f.packWindows.starts
	count := sort.Search(len(starts), func(index int) bool { return starts[index] > f.packWindows.size-f.maxLocalSize })
	if count > 0 && starts[count-1] > f.localStart.Load() {
		f.localStart.Store(starts[count-1])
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
	if offset >= f.localStart.Load() {
		return f.packFile.ReadAt(buffer, offset)
	}
	f.mutex.Lock()
	windows := f.packWindows
	f.mutex.Unlock()
	index := sort.Search(len(windows.starts), func(window int) bool { return windows.starts[window] > offset }) - 1
	return windowReader{p.ctx, f.windowCache, windows.names, index}.ReadAt(buffer, offset-windows.starts[index])
}
