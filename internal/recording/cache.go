package recording

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/atomicfile"
	"reprise/internal/model/event"
)

const (
	privateDirectoryMode = 0o700
	privateFileMode      = 0o600
	// evictionInterval is how long commands that add little may skip measuring the cache.
	evictionInterval = 10 * time.Minute
	// evictionFraction of the size limit is what a command may add without measuring the cache.
	evictionFraction = 64
)

// cache is a directory of data that can be fetched or computed again:
//
//	blobs/HASH       manifests, code and chunks, named by their SHA-256
//	recordings/ID/   the pack of a recording, and what other packages derive from it
//	evicted          its modification time is that of the last eviction
//
// Files appear by rename and are verified when read, so commands share the cache without
// coordination and a crash cannot corrupt an answer. A command holds a shared flock on
// the directory of each open recording, which eviction skips.
type cache struct {
	directory      string
	sizeLimit      int64
	addedByteCount atomic.Int64
}

func (c *cache) getBlobPath(hash event.Hash) string {
	return filepath.Join(c.directory, "blobs", hash.String())
}

// readBlob returns the blob from the cache, or else from fetch.
func (c *cache) readBlob(hash event.Hash, fetch func() ([]byte, error)) ([]byte, error) {
	path := c.getBlobPath(hash)
	if content, err := os.ReadFile(path); err == nil && sha256.Sum256(content) == hash {
		markUsed(path)
		return content, nil
	}
	content, err := fetch()
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(content) != hash {
		return nil, fmt.Errorf("blob %s: %w", hash, errHashMismatch)
	}
	// A full or read-only cache only makes the next read slower.
	_ = c.writeFile(path, content)
	return content, nil
}

var errHashMismatch = errors.New("content does not match its hash")

// markUsed sets the time by which eviction orders entries.
func markUsed(path string) { _ = os.Chtimes(path, time.Time{}, time.Now()) }

// writeFile replaces the file at path atomically.
func (c *cache) writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), privateDirectoryMode); err != nil {
		return err
	}
	c.addedByteCount.Add(int64(len(content)))
	return atomicfile.WriteUnsynced(path, content, privateFileMode)
}

func (c *cache) getRecordingDirectory(id event.Hash) string {
	return filepath.Join(c.directory, "recordings", id.String())
}

// lockRecording creates the directory of a recording and protects it from eviction
// until the returned file is closed.
func (c *cache) lockRecording(id event.Hash) (*os.File, error) {
	for path := c.getRecordingDirectory(id); ; {
		if err := os.MkdirAll(filepath.Dir(path), privateDirectoryMode); err != nil {
			return nil, err
		}
		// MkdirAll would fail if one command created path just before it and another then evicted it.
		if err := os.Mkdir(path, privateDirectoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		directory, err := lockPath(path, os.O_RDONLY, unix.LOCK_SH)
		if !errors.Is(err, fs.ErrNotExist) {
			markUsed(path)
			return directory, err
		}
	}
}

// lockPath opens and flocks path. It fails with fs.ErrNotExist if the previous holder removed it.
func lockPath(path string, flags, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, flags, privateFileMode)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), operation); err == nil && !isFileAt(file, path) {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// removeEntry removes a blob or the directory of a recording, unless a command has locked it.
func removeEntry(path string) bool {
	lock, err := lockPath(path, os.O_RDONLY, unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return false
	}
	defer lock.Close()
	return os.RemoveAll(path) == nil
}

type cacheEntry struct {
	path     string
	size     int64
	lastUsed time.Time
}

func (c *cache) listEntries() (entries []cacheEntry) {
	for _, kind := range []string{"blobs", "recordings"} {
		children, _ := os.ReadDir(filepath.Join(c.directory, kind))
		for _, child := range children {
			entry := cacheEntry{path: filepath.Join(c.directory, kind, child.Name())}
			// An entry that another command removes meanwhile counts as empty.
			_ = filepath.WalkDir(entry.path, func(_ string, file fs.DirEntry, err error) error {
				if err != nil {
					return err
				}
				if status, err := file.Info(); err == nil {
					entry.size += status.Size()
					entry.lastUsed = cmp.Or(entry.lastUsed, status.ModTime())
				}
				return nil
			})
			entries = append(entries, entry)
		}
	}
	return entries
}

// evictIfDue removes the least recently used entries until the cache fits its size limit.
func (c *cache) evictIfDue() {
	stampPath := filepath.Join(c.directory, "evicted")
	stamp, err := os.Stat(stampPath)
	isRecent := err == nil && time.Since(stamp.ModTime()) < evictionInterval
	if c.addedByteCount.Swap(0) < c.sizeLimit/evictionFraction && isRecent || os.WriteFile(stampPath, nil, privateFileMode) != nil {
		return
	}
	entries, totalSize := c.listEntries(), int64(0)
	for _, entry := range entries {
		totalSize += entry.size
	}
	slices.SortFunc(entries, func(a, b cacheEntry) int { return a.lastUsed.Compare(b.lastUsed) })
	for _, entry := range entries {
		if totalSize > c.sizeLimit && removeEntry(entry.path) {
			totalSize -= entry.size
		}
	}
}

// removeRecording removes the manifest of a recording and, unless it is open, its directory.
func (c *cache) removeRecording(id event.Hash) {
	removeEntry(c.getBlobPath(id))
	removeEntry(c.getRecordingDirectory(id))
}
