package cache

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestFilesThatTheCacheDidNotCreateStay(t *testing.T) {
	cache := New(t.TempDir(), 0)
	paths := []string{filepath.Join(cache.directory, "blobs", "incident.reprise"), filepath.Join(cache.directory, "recordings", "2026", "incident.reprise")}
	for _, path := range paths {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), privateDirectoryMode), os.WriteFile(path, []byte("export"), privateFileMode)); err != nil {
			t.Fatal(err)
		}
	}
	cache.EvictIfDue()
	cache.RemoveBlobs(func(io.Reader) bool { return false })
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
}
