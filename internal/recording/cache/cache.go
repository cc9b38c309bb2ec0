// Package cache is the directory of data that a command can fetch or compute again:
//
//	blobs/HASH       manifests, code and chunks, named by their SHA-256
//	recordings/ID/   the pack of a recording, and what other packages derive from it
//	evicted          its modification time is that of the last eviction
//
// Nothing is synced, so a crash or a failing disk can leave any bytes. Every read is therefore
// verified: a blob against its name, a value against its checksum (value.go), and a block of a pack
// or a causal index against the checksum in its table. A mismatch counts as a miss. Files appear by
// rename, so commands share the cache without coordination. A command holds a shared flock on the
// directory of each open recording, which eviction skips.
package cache

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// Cache is one cache directory. It is safe for concurrent use.
type Cache struct {
	// HoldsNoBlobs makes ReadBlob always fetch. It must be set before the first use.
	HoldsNoBlobs bool

	directory      string
	sizeLimit      int64
	addedByteCount atomic.Int64
}

// New returns the cache in directory, which holds about sizeLimit bytes besides open recordings.
func New(directory string, sizeLimit int64) *Cache {
	return &Cache{directory: directory, sizeLimit: sizeLimit}
}

// GetDirectory returns the root of the cache, which may be deleted at any time.
func (c *Cache) GetDirectory() string { return c.directory }

// GetBlobPath returns the file of a blob. A caller that reads only a part of it verifies that part.
func (c *Cache) GetBlobPath(hash event.Hash) string {
	return filepath.Join(c.directory, "blobs", hash.String())
}

// HasBlob reports whether the cache has a file for the blob, which may be damaged.
func (c *Cache) HasBlob(hash event.Hash) bool {
	return !c.HoldsNoBlobs && unix.Access(c.GetBlobPath(hash), unix.F_OK) == nil
}

// FindBlob returns the blob if the cache has it.
func (c *Cache) FindBlob(hash event.Hash) (content []byte, isCached bool) {
	if path := c.GetBlobPath(hash); !c.HoldsNoBlobs {
		if content, err := os.ReadFile(path); err == nil && sha256.Sum256(content) == hash {
			markUsed(path)
			return content, true
		}
	}
	return nil, false
}

// ReadBlob returns the blob from the cache, or else from fetch.
func (c *Cache) ReadBlob(hash event.Hash, fetch func() ([]byte, error)) ([]byte, error) {
	if content, isCached := c.FindBlob(hash); isCached {
		return content, nil
	}
	content, err := fetch()
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(content) != hash {
		return nil, fmt.Errorf("blob %s: %w", hash, ErrHashMismatch)
	}
	c.AddBlob(hash, content)
	return content, nil
}

// AddBlob saves content, which has the hash. A full or read-only cache only makes the next read slower.
func (c *Cache) AddBlob(hash event.Hash, content []byte) {
	if !c.HoldsNoBlobs {
		_ = c.writeFile(c.GetBlobPath(hash), content)
	}
}

// CountAddedBytes accounts for a file that the caller wrote to the directory of a recording.
func (c *Cache) CountAddedBytes(size int64) { c.addedByteCount.Add(size) }

// CreateScratchFile returns a file that has no name, so that nothing remains after it is closed.
func (c *Cache) CreateScratchFile() (*os.File, error) {
	file, err := atomicfile.OpenInDirectory(c.directory, func() (*os.File, error) { return os.CreateTemp(c.directory, "scratch-") })
	if err == nil {
		_ = os.Remove(file.Name())
	}
	return file, err
}

// ErrHashMismatch reports bytes that are not the ones that were saved.
var ErrHashMismatch = errors.New("content does not match its hash")

// markUsed sets the time by which eviction orders entries.
func markUsed(path string) { _ = os.Chtimes(path, time.Time{}, time.Now()) }

// writeFile replaces the file at path atomically.
func (c *Cache) writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), privateDirectoryMode); err != nil {
		return err
	}
	c.CountAddedBytes(int64(len(content)))
	return atomicfile.WriteUnsynced(path, content, privateFileMode)
}

// GetRecordingDirectory returns the directory that LockRecording creates.
func (c *Cache) GetRecordingDirectory(id event.Hash) string {
	return filepath.Join(c.directory, "recordings", id.String())
}

// LockRecording creates the directory of a recording and protects it from eviction
// until the returned file is closed.
func (c *Cache) LockRecording(id event.Hash) (*os.File, error) {
	path := c.GetRecordingDirectory(id)
	defer markUsed(path)
	return atomicfile.OpenInDirectory(path, func() (*os.File, error) { return LockPath(path, os.O_RDONLY, unix.LOCK_SH) })
}

// LockPath opens and flocks path. It fails with fs.ErrNotExist if the previous holder removed it.
func LockPath(path string, flags, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, flags, privateFileMode)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), operation); err == nil && !IsFileAt(file, path) {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// IsFileAt reports whether path names the open file, which may be nil.
func IsFileAt(file *os.File, path string) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// removeEntry removes a blob or the directory of a recording, unless a command has locked it.
func removeEntry(path string) bool {
	lock, err := LockPath(path, os.O_RDONLY, unix.LOCK_EX|unix.LOCK_NB)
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

// listChildren returns the entries of a subdirectory that are named by a hash, or are the temporary file of one. Any others are the user's.
func (c *Cache) listChildren(kind string) []os.DirEntry {
	children, _ := os.ReadDir(filepath.Join(c.directory, kind))
	return slices.DeleteFunc(children, func(child os.DirEntry) bool {
		name, isTemporary := strings.CutPrefix(child.Name(), ".")
		if isTemporary {
			name, _, _ = strings.Cut(name, ".")
		}
		return len(name) != 2*sha256.Size || strings.Trim(name, "0123456789abcdef") != ""
	})
}

func (c *Cache) listEntries() (entries []cacheEntry) {
	for _, kind := range []string{"blobs", "recordings"} {
		for _, child := range c.listChildren(kind) {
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

// EvictIfDue removes the least recently used entries until the cache fits its size limit.
func (c *Cache) EvictIfDue() {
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

// RemoveRecording removes the manifest of a recording and, unless it is open, its directory.
func (c *Cache) RemoveRecording(id event.Hash) {
	removeEntry(c.GetBlobPath(id))
	removeEntry(c.GetRecordingDirectory(id))
}

// RemoveBlobs removes each blob for whose content isKept does not hold, and the directory of the recording that it may define.
func (c *Cache) RemoveBlobs(isKept func(content io.Reader) bool) {
	for _, child := range c.listChildren("blobs") {
		file, err := os.Open(filepath.Join(c.directory, "blobs", child.Name()))
		if err != nil {
			continue // another command has removed it
		}
		if !isKept(file) {
			removeEntry(filepath.Join(c.directory, "recordings", child.Name()))
			removeEntry(file.Name())
		}
		_ = file.Close() // it was only read
	}
}

// RemoveEntries removes all blobs, and the directories of all recordings that are not open.
func (c *Cache) RemoveEntries() {
	for _, entry := range c.listEntries() {
		removeEntry(entry.path)
	}
}
