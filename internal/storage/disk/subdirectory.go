package disk

import (
	"strings"
	"time"
)

// subdirectory is the part of a Disk whose paths start with prefix.
type subdirectory struct {
	parent Disk
	prefix string
}

// NewSubdirectory returns the Disk whose root is the directory name of parent. The caller syncs parent to make that directory durable.
func NewSubdirectory(parent Disk, name string) Disk { return subdirectory{parent, name + "/"} }

// IsDirectoryPath reports whether an argument of Disk.Sync names a directory: one in the root, or one with a trailing slash.
func IsDirectoryPath(path string) bool {
	return !strings.Contains(path, "/") || strings.HasSuffix(path, "/")
}

func (s subdirectory) Sync(path string) error {
	if IsDirectoryPath(path) {
		path += "/"
	}
	return s.parent.Sync(s.prefix + path)
}

func (s subdirectory) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	return s.parent.ReadAt(s.prefix+path, buffer, offset)
}

func (s subdirectory) WriteAt(path string, data []byte, offset int64) error {
	return s.parent.WriteAt(s.prefix+path, data, offset)
}

func (s subdirectory) Erase(path string, offset, size int64) error {
	return s.parent.Erase(s.prefix+path, offset, size)
}

func (s subdirectory) GetModificationTime(path string) (time.Time, error) {
	return s.parent.GetModificationTime(s.prefix + path)
}

func (s subdirectory) ListDirectory(path string) ([]string, error) {
	return s.parent.ListDirectory(s.prefix + path)
}

func (s subdirectory) Truncate(path string, size int64) error {
	return s.parent.Truncate(s.prefix+path, size)
}

func (s subdirectory) Remove(path string) error           { return s.parent.Remove(s.prefix + path) }
func (s subdirectory) GetSize(path string) (int64, error) { return s.parent.GetSize(s.prefix + path) }
func (s subdirectory) GetFreeBytes() (uint64, error)      { return s.parent.GetFreeBytes() }
