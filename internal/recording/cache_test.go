package recording

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestCacheReturnsOnlyBytesThatHaveTheirHash(t *testing.T) {
	blobs, content, fetchCount := &cache{directory: t.TempDir()}, []byte("content"), 0
	hash := event.Hash(sha256.Sum256(content))
	requireRead := func(expectedFetchCount int) {
		t.Helper()
		actual, err := blobs.readBlob(hash, func() ([]byte, error) { fetchCount++; return content, nil })
		requireNoError(t, err)
		requireEqual(t, "content", actual, content)
		requireEqual(t, "fetch count", fetchCount, expectedFetchCount)
	}
	if _, err := blobs.readBlob(hash, func() ([]byte, error) { return []byte("other"), nil }); !errors.Is(err, errHashMismatch) {
		t.Fatalf("error is %v, expected %v", err, errHashMismatch)
	}
	requireRead(1)
	requireRead(1)
	flipByte(t, blobs.getBlobPath(hash), func(int) int { return 0 })
	requireRead(2)
	requireRead(2)
}

func TestEvictionRemovesTheOldestEntriesThatAreNotOpen(t *testing.T) {
	entries := &cache{directory: t.TempDir(), sizeLimit: 250_000}
	openDirectory, err := entries.lockRecording(event.Hash{1})
	requireNoError(t, err)
	defer openDirectory.Close()
	paths := []string{
		filepath.Join(openDirectory.Name(), packVersion), filepath.Join(entries.getRecordingDirectory(event.Hash{2}), packVersion),
		entries.getBlobPath(event.Hash{3}), entries.getBlobPath(event.Hash{4}),
	}
	for index, path := range paths {
		requireNoError(t, entries.writeFile(path, bytes.Repeat([]byte{1}, 100_000)))
		lastUsed := time.Unix(int64(1+index), 0)
		requireNoError(t, errors.Join(os.Chtimes(path, lastUsed, lastUsed), os.Chtimes(filepath.Dir(path), lastUsed, lastUsed)))
	}
	entries.evictIfDue()
	var exists []bool
	for _, path := range paths {
		_, err := os.Stat(path)
		exists = append(exists, err == nil)
	}
	requireEqual(t, "existence of the entries", exists, []bool{true, false, false, true})
}

func TestCacheIsPrivate(t *testing.T) {
	root := filepath.Join(t.TempDir(), "cache")
	opened := openStreams(t, NewCatalog(Options{CacheDirectory: root}), newStream("a", newScript(eventtest.NewLog(), "script", 1, 0)))
	_, err := opened.GetCacheDirectory()
	requireNoError(t, errors.Join(err, opened.catalog.cache.writeFile(opened.catalog.cache.getBlobPath(event.Hash{}), nil)))
	requireNoError(t, filepath.Walk(root, func(path string, status fs.FileInfo, err error) error {
		if err == nil && status.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, status.Mode())
		}
		return err
	}))
}
