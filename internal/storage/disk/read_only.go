package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// readOnly is a Directory that looks full, and ignores syncs and deletions. A store can recover from it and serve
// reads.
type readOnly struct{ *Directory }

// OpenReadOnly returns a Disk that changes nothing in the directory root.
func OpenReadOnly(root string) Disk { return readOnly{&Directory{root: root}} }

// WriteAt accepts only the bytes that the file has, which a recovery writes again.
func (d readOnly) WriteAt(path string, data []byte, offset int64) error {
	present := make([]byte, len(data))
	if _, err := d.ReadAt(path, present, offset); err != nil || !bytes.Equal(present, data) {
		return &fs.PathError{Op: "write", Path: path, Err: unix.ENOSPC}
	}
	return nil
}

func (readOnly) Truncate(string, int64) error     { return nil }
func (readOnly) Erase(string, int64, int64) error { return nil }
func (readOnly) Sync(string) error                { return nil }
func (readOnly) Remove(string) error              { return nil }
func (readOnly) GetFreeBytes() (uint64, error)    { return 0, nil }

func (d readOnly) ListDirectory(path string) ([]string, error) {
	if _, err := os.Stat(filepath.Join(d.root, path)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return d.Directory.ListDirectory(path)
}
