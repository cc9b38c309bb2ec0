package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// OpenInDirectory returns the result of open, which needs a private directory that may be deleted at any time, such as a cache.
// It creates directory whenever open fails with fs.ErrNotExist.
func OpenInDirectory(directory string, open func() (*os.File, error)) (file *os.File, err error) {
	const maxAttemptCount = 1000 // ends the loop at a dangling symbolic link
	for range maxAttemptCount {
		if file, err = open(); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		if err := os.MkdirAll(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return file, err
}

// MakeTraversableDirectory is os.MkdirAll with mode 0755 whatever the umask is.
func MakeTraversableDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MakeTraversableDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	return os.Chmod(path, 0o755)
}
