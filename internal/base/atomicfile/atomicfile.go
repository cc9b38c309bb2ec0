// Package atomicfile replaces a file so that readers, and a crash, see either the old or the new content.
package atomicfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile is os.WriteFile with an atomic, durable result. The umask does not apply to mode.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	return WriteFrom(path, bytes.NewReader(content), mode)
}

// WriteFrom is WriteFile for content that need not fit in memory.
func WriteFrom(path string, content io.Reader, mode fs.FileMode) error {
	return WriteWith(path, mode, func(file *os.File) error {
		_, err := io.Copy(file, content)
		return err
	})
}

// WriteWith is WriteFile for the content that write produces. If write fails, path is unchanged.
func WriteWith(path string, mode fs.FileMode, write func(*os.File) error) error {
	err := replaceFile(path, mode, func(file *os.File) error {
		if err := write(file); err != nil {
			return err
		}
		return file.Sync()
	})
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// WriteUnsynced is WriteFile for a cache: it is atomic for readers, but a crash may leave any content.
func WriteUnsynced(path string, content []byte, mode fs.FileMode) error {
	return replaceFile(path, mode, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

func replaceFile(path string, mode fs.FileMode, write func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("create %s: %w", path, cmp.Or(errors.Unwrap(err), err))
	}
	if err = errors.Join(file.Chmod(mode), write(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}
