// Package heldspool is the file names through which an agent holds back a spool file, and an operator releases or discards it.
package heldspool

import (
	"os"
	"path/filepath"
	"strings"
)

// The suffixes that follow the name of a spool file.
const (
	HeldSuffix     = ".held"
	ReleasedSuffix = ".released"
)

// TrimSuffix returns the path that a spool file had before it was held.
func TrimSuffix(path string) string {
	return strings.TrimSuffix(strings.TrimSuffix(path, HeldSuffix), ReleasedSuffix)
}

// ListFiles returns the paths of the held files in a spool, oldest first.
func ListFiles(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), HeldSuffix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// ReleaseFile makes the running or the next agent send a held file. Deleting the file discards it.
func ReleaseFile(path string) error { return os.Rename(path, TrimSuffix(path)+ReleasedSuffix) }
