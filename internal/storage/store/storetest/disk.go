package storetest

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"reprise/internal/storage/disk"
)

// MemoryDisk is a store.Disk that separates the page cache from the medium, so
// that it can lose power, fill up and fail a sync as Linux does.
type MemoryDisk struct {
	// BeforeSync, if set, runs at the start of each Sync and may block. An error
	// fails the sync and marks the file's dirty pages clean without writing them.
	BeforeSync func(path string) error
	// IgnoresSync makes Sync succeed without any effect.
	IgnoresSync bool

	mutex   sync.Mutex
	isFull  bool
	visible map[string]*memoryFile
	linked  map[string]*memoryFile // directory entries on the medium
}

type memoryFile struct {
	cache, medium []byte
	dirty         []byteRange
	writeTime     time.Time
}

type byteRange struct{ start, end int }

// NewMemoryDisk returns an empty disk.
func NewMemoryDisk() *MemoryDisk {
	return &MemoryDisk{visible: map[string]*memoryFile{}, linked: map[string]*memoryFile{}}
}

func growTo(data []byte, size int) []byte {
	return append(data, make([]byte, max(0, size-len(data)))...)
}

func (f *memoryFile) writeBack(dirty byteRange) {
	if end := min(dirty.end, len(f.cache)); dirty.start < end {
		f.medium = growTo(f.medium, end)
		copy(f.medium[dirty.start:end], f.cache[dirty.start:end])
	}
}

func (d *MemoryDisk) useFile(name string, use func(*memoryFile) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file := d.visible[name]; file != nil {
		return use(file)
	}
	return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

// ReadAt implements store.Disk.
func (d *MemoryDisk) ReadAt(name string, buffer []byte, offset int64) (count int, err error) {
	err = d.useFile(name, func(file *memoryFile) error {
		if count = copy(buffer, file.cache[min(int(offset), len(file.cache)):]); count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

// WriteAt implements store.Disk. On a full disk it writes half of what would extend the file.
func (d *MemoryDisk) WriteAt(name string, data []byte, offset int64) error {
	d.mutex.Lock()
	if offset == 0 && d.visible[name] == nil {
		d.visible[name] = &memoryFile{}
	}
	d.mutex.Unlock()
	return d.useFile(name, func(file *memoryFile) (err error) {
		file.writeTime = time.Now()
		if d.isFull && int(offset)+len(data) > len(file.cache) {
			data, err = data[:len(data)/2], syscall.ENOSPC
		}
		file.cache = growTo(file.cache, int(offset)+len(data))
		copy(file.cache[offset:], data)
		file.dirty = append(file.dirty, byteRange{int(offset), int(offset) + len(data)})
		return err
	})
}

// Truncate implements store.Disk.
func (d *MemoryDisk) Truncate(name string, size int64) error {
	return d.useFile(name, func(file *memoryFile) error {
		file.cache = growTo(file.cache, int(size))[:size]
		return nil
	})
}

// Erase implements store.Disk.
func (d *MemoryDisk) Erase(name string, offset, size int64) error {
	return d.useFile(name, func(file *memoryFile) error {
		erased := byteRange{min(int(offset), len(file.cache)), min(int(offset+size), len(file.cache))}
		clear(file.cache[erased.start:erased.end])
		file.dirty = append(file.dirty, erased)
		return nil
	})
}

// Sync implements store.Disk. It covers only what was written before it began.
func (d *MemoryDisk) Sync(name string) (err error) {
	d.mutex.Lock()
	file, entries := d.visible[name], maps.Clone(d.visible)
	var dirty []byteRange
	if file != nil {
		dirty = slices.Clone(file.dirty)
	}
	d.mutex.Unlock()
	isDirectory := disk.IsDirectoryPath(name)
	name = path.Clean(name)
	if file == nil && !isDirectory {
		return &fs.PathError{Op: "sync", Path: name, Err: fs.ErrNotExist}
	}
	if d.BeforeSync != nil {
		err = d.BeforeSync(name)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.IgnoresSync, isDirectory && err != nil:
	case isDirectory:
		maps.DeleteFunc(d.linked, func(entry string, _ *memoryFile) bool { return path.Dir(entry) == name && d.visible[entry] == nil })
		for entry, file := range entries {
			if path.Dir(entry) == name && d.visible[entry] == file {
				d.linked[entry] = file
			}
		}
	default:
		file.dirty = file.dirty[min(len(dirty), len(file.dirty)):]
		for _, written := range dirty {
			if err == nil {
				file.writeBack(written)
			}
		}
	}
	return err
}

// Remove implements store.Disk.
func (d *MemoryDisk) Remove(name string) error {
	return d.useFile(name, func(*memoryFile) error {
		delete(d.visible, name)
		return nil
	})
}

// GetSize implements store.Disk.
func (d *MemoryDisk) GetSize(name string) (size int64, err error) {
	err = d.useFile(name, func(file *memoryFile) error {
		size = int64(len(file.cache))
		return nil
	})
	return size, err
}

// GetModificationTime implements store.Disk.
func (d *MemoryDisk) GetModificationTime(name string) (writeTime time.Time, err error) {
	err = d.useFile(name, func(file *memoryFile) error {
		writeTime = file.writeTime
		return nil
	})
	return writeTime, err
}

// ListDirectory implements store.Disk.
func (d *MemoryDisk) ListDirectory(directory string) (names []string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name := range d.visible {
		if path.Dir(name) == directory {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names, nil
}

// GetFreeBytes implements store.Disk. It gives no warning of SetFull, as when another program fills the disk.
func (d *MemoryDisk) GetFreeBytes() (uint64, error) { return 1 << 40, nil }

// SetFull makes writes that extend a file fail with ENOSPC.
func (d *MemoryDisk) SetFull(isFull bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFull = isFull
}

// Clone returns the disk as the next process would find it after this one is killed.
func (d *MemoryDisk) Clone() *MemoryDisk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone, copies := NewMemoryDisk(), map[*memoryFile]*memoryFile{}
	clone.isFull = d.isFull
	cloneEntries := func(target, source map[string]*memoryFile) {
		for name, file := range source {
			if copies[file] == nil {
				copies[file] = &memoryFile{cache: slices.Clone(file.cache), medium: slices.Clone(file.medium), dirty: slices.Clone(file.dirty), writeTime: file.writeTime}
			}
			target[name] = copies[file]
		}
	}
	cloneEntries(clone.visible, d.visible)
	cloneEntries(clone.linked, d.linked)
	return clone
}

// CloneAfterPowerLoss returns the disk after a power loss. Each unsynced write,
// creation and removal survives with the given probability, a write possibly in part.
func (d *MemoryDisk) CloneAfterPowerLoss(random *rand.Rand, survivalProbability float64) *MemoryDisk {
	clone := d.Clone()
	names := slices.AppendSeq(slices.Collect(maps.Keys(clone.visible)), maps.Keys(clone.linked))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		file := clone.linked[name]
		if random.Float64() < survivalProbability {
			file = clone.visible[name]
		}
		if file == nil {
			delete(clone.visible, name)
			delete(clone.linked, name)
			continue
		}
		for _, dirty := range file.dirty {
			if random.Float64() < survivalProbability {
				if random.IntN(3) == 0 {
					dirty.end = dirty.start + random.IntN(dirty.end-dirty.start+1)
				}
				file.writeBack(dirty)
			}
		}
		file.cache, file.dirty = slices.Clone(file.medium), nil
		clone.visible[name], clone.linked[name] = file, file
	}
	return clone
}

// ageFiles moves the modification time of each file that matches the path.Match pattern back by duration.
func (d *MemoryDisk) ageFiles(pattern string, duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, file := range d.visible {
		if isMatch, _ := path.Match(pattern, name); isMatch {
			file.writeTime = file.writeTime.Add(-duration)
		}
	}
}

// ListFiles returns the sorted paths of all files.
func (d *MemoryDisk) ListFiles() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.visible))
}

// CorruptFile flips one bit of a random file, or truncates it.
func (d *MemoryDisk) CorruptFile(random *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	names := slices.Sorted(maps.Keys(d.visible))
	if len(names) == 0 {
		return
	}
	file := d.visible[names[random.IntN(len(names))]]
	if len(file.cache) == 0 {
		return
	}
	offset, mask, isTruncated := random.IntN(len(file.cache)), byte(1)<<random.IntN(8), random.IntN(4) == 0
	for _, contents := range []*[]byte{&file.cache, &file.medium} {
		if offset < len(*contents) && isTruncated {
			*contents = (*contents)[:offset]
		} else if offset < len(*contents) {
			(*contents)[offset] ^= mask
		}
	}
}
