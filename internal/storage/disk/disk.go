// Package disk is the file operations of a log store, which tests replace by a disk that can lose power.
package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/retry"
)

// Disk is a directory tree, addressed by relative paths. Nothing is durable
// before Sync, and a new file also needs a Sync of its directory.
type Disk interface {
	// ReadAt fills buffer as io.ReaderAt does.
	ReadAt(path string, buffer []byte, offset int64) (int, error)
	// WriteAt creates the file only if offset is 0.
	WriteAt(path string, data []byte, offset int64) error
	Truncate(path string, size int64) error
	// Erase replaces a range by zeros, and frees its blocks if it can. The file keeps its size.
	Erase(path string, offset, size int64) error
	Sync(path string) error
	Remove(path string) error
	GetSize(path string) (int64, error)
	GetModificationTime(path string) (time.Time, error)
	// ListDirectory creates the directory if needed and returns its sorted file names.
	ListDirectory(path string) ([]string, error)
	GetFreeBytes() (uint64, error)
}

// Directory is a Disk on the file system. It opens a file for each operation, which costs a few microseconds and
// leaves the number of objects independent of the descriptor limit.
type Directory struct {
	root string
	lock *os.File
}

// firstReleaseLockName is the file that release 0.1.0 creates and locks instead of the directory.
const firstReleaseLockName = "store.lock"

// Lock creates the directory root if needed, and fails if another process has locked it.
func Lock(root string) (*Directory, error) {
	if err := os.MkdirAll(root, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(root)
	if err != nil {
		return nil, err
	}
	d := &Directory{root: root, lock: lock}
	err = retry.AcquireReleased(func() error { return unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
	if err != nil {
		d.Unlock()
		return nil, fmt.Errorf("data directory %s is in use by another store: %w", root, err)
	}
	if err := d.Sync(".."); err != nil && !errors.Is(err, fs.ErrPermission) {
		d.Unlock()
		return nil, err
	}
	return d, nil
}

// Unlock does not rely on close: a child process holds a copy of the descriptor until its exec.
func (d *Directory) Unlock() {
	_ = unix.Flock(int(d.lock.Fd()), unix.LOCK_UN)
	_ = d.lock.Close()
}

// ExcludeFirstRelease keeps release 0.1.0 from starting in the directory, by making its lock file a directory.
func (d *Directory) ExcludeFirstRelease() error {
	path := filepath.Join(d.root, firstReleaseLockName)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	_ = os.Remove(path) // Mkdir reports a failure
	return cmp.Or(os.Mkdir(path, 0o700), d.Sync("."))
}

func (d *Directory) useFile(operation, path string, flags int, use func(descriptor int) error) error {
	path = d.root + "/" + path
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
	if err == nil {
		err = use(descriptor)
		if closeErr := unix.Close(descriptor); err == nil {
			err = closeErr
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return &fs.PathError{Op: operation, Path: path, Err: err}
	}
	return err
}

// ReadAt implements Disk.
func (d *Directory) ReadAt(path string, buffer []byte, offset int64) (total int, err error) {
	err = d.useFile("read", path, unix.O_RDONLY, func(descriptor int) error {
		for total < len(buffer) {
			count, err := unix.Pread(descriptor, buffer[total:], offset+int64(total))
			if err != nil {
				return err
			}
			if count == 0 {
				return io.EOF
			}
			total += count
		}
		return nil
	})
	return total, err
}

// WriteAt implements Disk.
func (d *Directory) WriteAt(path string, data []byte, offset int64) error {
	flags := unix.O_WRONLY
	if offset == 0 {
		flags |= unix.O_CREAT
	}
	return d.useFile("write", path, flags, func(descriptor int) error {
		for len(data) > 0 {
			count, err := unix.Pwrite(descriptor, data, offset)
			if err != nil {
				return err
			}
			data, offset = data[count:], offset+int64(count)
		}
		return nil
	})
}

// Truncate implements Disk.
func (d *Directory) Truncate(path string, size int64) error {
	return os.Truncate(filepath.Join(d.root, path), size)
}

// Erase extends the hole over the zeros beside it, since only whole blocks are freed. No write to the file may run meanwhile.
func (d *Directory) Erase(path string, offset, size int64) error {
	const blockSize = 4096
	return d.useFile("erase", path, unix.O_RDWR, func(descriptor int) error {
		start, end, margin := offset, offset+size, make([]byte, blockSize)
		if count, _ := unix.Pread(descriptor, margin[:start%blockSize], start-start%blockSize); IsZero(margin[:max(count, 0)]) && count > 0 {
			start -= int64(count)
		}
		if count, _ := unix.Pread(descriptor, margin[:-end&(blockSize-1)], end); IsZero(margin[:max(count, 0)]) && count > 0 {
			end += int64(count)
		}
		err := unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
		if errors.Is(err, unix.EOPNOTSUPP) {
			return d.WriteAt(path, make([]byte, size), offset)
		}
		return err
	})
}

// IsZero reports whether data has only zero bytes.
func IsZero(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

// Sync opens the file anew. Since Linux 4.17 that still reports a failed writeback that no one has
// seen, unless the inode has left the cache; checksums then find the damage.
func (d *Directory) Sync(path string) error {
	if IsDirectoryPath(path) { // for its entries fsync(2) promises nothing of fdatasync
		return d.useFile("sync", path, unix.O_RDONLY, unix.Fsync)
	}
	return d.useFile("sync", path, unix.O_RDONLY, unix.Fdatasync)
}

// Remove implements Disk.
func (d *Directory) Remove(path string) error { return os.Remove(filepath.Join(d.root, path)) }

// GetSize implements Disk.
func (d *Directory) GetSize(path string) (int64, error) {
	info, err := os.Stat(filepath.Join(d.root, path))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// GetModificationTime implements Disk.
func (d *Directory) GetModificationTime(path string) (time.Time, error) {
	info, err := os.Stat(filepath.Join(d.root, path))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// ListDirectory implements Disk.
func (d *Directory) ListDirectory(path string) ([]string, error) {
	path = filepath.Join(d.root, path)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// GetFreeBytes may run while the store closes, since a status can be requested at any time.
func (d *Directory) GetFreeBytes() (uint64, error) {
	lock, err := d.lock.SyscallConn()
	if err != nil {
		return 0, err
	}
	var statistics unix.Statfs_t
	controlErr := lock.Control(func(descriptor uintptr) { err = unix.Fstatfs(int(descriptor), &statistics) })
	return statistics.Bavail * uint64(statistics.Frsize), errors.Join(controlErr, err)
}

// IsFull reports whether err says that the file system or a quota has no room.
func IsFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// ReadFile returns the content of a file.
func ReadFile(disk Disk, path string) ([]byte, error) {
	size, err := disk.GetSize(path)
	content := make([]byte, size)
	if err == nil && size > 0 {
		_, err = disk.ReadAt(path, content, 0)
	}
	return content, err
}

// EmptyDirectory deletes the files of a directory durably.
func EmptyDirectory(disk Disk, directory string) error {
	names, err := disk.ListDirectory(directory)
	for _, name := range names {
		err = cmp.Or(err, disk.Remove(directory+"/"+name))
	}
	if err != nil {
		return err
	}
	return disk.Sync(directory)
}
