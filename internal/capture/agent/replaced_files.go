package agent

// A script that upgrades a program may run it, and rename or delete it before the agent has read its ring.

import (
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"
	"weak"

	"golang.org/x/sys/unix"
)

// maxEagerFileSize is the size of the largest file that is hashed while a script waits.
const maxEagerFileSize = 4 << 20

// addScannedFile takes the file that a script of the user uid has sent for a scan, as the first on this host to map it. The caller closes sent.
func (c *fileCache) addScannedFile(sent *os.File, uid uint32) {
	const minCopiedAge = 5 * time.Second // the shim copies a younger file, which is often temporary, unless it was unpacked
	var status unix.Stat_t
	if unix.Fstat(int(sent.Fd()), &status) != nil || status.Size > maxBlobSize {
		return
	}
	isSmall := status.Size <= maxEagerFileSize
	isEager := isSmall && time.Since(time.Unix(min(status.Ctim.Sec, status.Mtim.Sec), 0)) >= minCopiedAge
	if !isEager && !isOnPermanentMount(sent) {
		return
	}
	file, err := reopenSentFile(sent)
	if err != nil {
		return
	}
	if entry, err := c.addFile(file, getFileVersion(&status), uid); err == nil && isEager {
		_, _ = entry.getBlob() // the lookup reports a failure
	}
}

// findEntry returns the entry of a version, or nil unless reader has shown that it may read the file.
// Without the expected change time, it takes the earliest one from minChangeTime on, in nanoseconds.
func (c *fileCache) findEntry(expected fileVersion, minChangeTime int64, reader credentials) *fileCacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isExact := c.entries[expected]
	earliestTime := int64(math.MaxInt64)
	for version, candidate := range c.entries {
		changeTime := version.changed.Nano()
		version.changed = expected.changed
		if !isExact && version == expected && minChangeTime <= changeTime && changeTime < earliestTime {
			entry, earliestTime = candidate, changeTime
		}
	}
	if entry == nil || reader.UID != 0 && !entry.isReader[reader.UID] {
		return nil
	}
	return entry
}

// findReplacedFile returns the entry of a version that path no longer names, or nil.
// The cache may have it, or it may have another name in that directory.
func (c *fileCache) findReplacedFile(path string, expected fileVersion, reader credentials) *fileCacheEntry {
	const maxNameCount = 1 << 14
	if entry := c.findEntry(expected, math.MinInt64, reader); entry != nil {
		return entry
	}
	directory, err := os.OpenFile(filepath.Dir(path), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(maxNameCount)
	for _, name := range names {
		var status unix.Stat_t
		if unix.Fstatat(int(directory.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT) != nil || status.Ino != expected.inode {
			continue
		}
		if file, err := openAs(reader, filepath.Join(filepath.Dir(path), name)); err == nil {
			entry, _ := c.addFile(file, expected, reader.UID) // the caller has the error of path
			return entry
		}
	}
	return nil
}

// waitForRemovedFile returns the blob of a file that was too large for a copy in the ring when the script removed it,
// or
// else lookupErr. The shim has sent its handle before the removal, but another goroutine receives that.
func (c *fileCache) waitForRemovedFile(expected fileVersion, reader credentials, lookupErr error) (*blob, error) {
	var entry *fileCacheEntry
	if expected.size > maxEagerFileSize && expected.size <= maxBlobSize && !errors.Is(lookupErr, os.ErrPermission) {
		waitForSentFile(func() bool {
			entry = c.findEntry(expected, math.MinInt64, reader)
			return entry != nil
		})
	}
	if entry == nil {
		return nil, lookupErr
	}
	return entry.getBlob()
}

// deletionCheckInterval is also the least time that the agent has to read the mapping of a deleted file from a ring.
const deletionCheckInterval = 3 * time.Second

// removeDeleted frees the space of the files that had no link at the previous call.
// One that is not on a permanent mount may have been sent, and stays until areReferencesSaved.
func (c *fileCache) removeDeleted(areReferencesSaved bool) {
	c.mutex.Lock()
	for version, entry := range c.entries {
		if entry.isDeleted && (entry.isPermanent || areReferencesSaved) {
			delete(c.entries, version)
			c.evictedFiles, c.collectionRound = append(c.evictedFiles, weak.Make(entry.file)), 0
		}
	}
	entries := slices.Collect(maps.Values(c.entries))
	c.mutex.Unlock()
	c.closeEvictedFiles()
	for _, entry := range entries {
		entry.isDeleted = isUnlinked(entry.file)
	}
}

// closeEvictedFiles closes those that no lookup, process or unsaved segment has any longer. A daemon may keep one for months.
func (c *fileCache) closeEvictedFiles() {
	const slowInterval = 10 // in rounds; it applies after as many
	c.evictedFiles = slices.DeleteFunc(c.evictedFiles, func(file weak.Pointer[os.File]) bool { return file.Value() == nil })
	if len(c.evictedFiles) > 0 && (c.collectionRound < slowInterval || c.collectionRound%slowInterval == 0) {
		runtime.GC()
	}
	c.collectionRound++
}

// isUnlinked is false for a closed file, and never waits for a server.
func isUnlinked(file *os.File) bool {
	status := unix.Statx_t{Nlink: 1}
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) {
			_ = unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_NLINK, &status)
		})
	}
	return status.Nlink == 0
}

// releaseFile makes each descriptor that the cache has of the file of handle refer to a copy in memory instead.
func (c *fileCache) releaseFile(handle *os.File) error {
	var status unix.Stat_t
	err := unix.Fstat(int(handle.Fd()), &status)
	c.mutex.Lock()
	entries := maps.Clone(c.entries)
	c.mutex.Unlock()
	for version, entry := range entries {
		if version.device != status.Dev || version.inode != status.Ino {
			continue
		}
		original, _ := entry.getBlob() // a failure has closed the file
		if original == nil || original.file != entry.file {
			continue
		}
		if copied := c.getCopy(original); copied != nil {
			err = errors.Join(err, unix.Dup3(int(copied.Fd()), int(entry.file.Fd()), unix.O_CLOEXEC))
			runtime.AddCleanup(entry.file, func(*os.File) {}, copied) // the copy counts against maxCopiedSize for as long
		}
	}
	return err
}
