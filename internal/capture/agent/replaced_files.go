package agent

// A script that upgrades a program may run it, and rename or delete it before the agent has read its ring.

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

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

// deletionCheckInterval is also the least time that the agent has to read the mapping of a deleted file from a ring.
const deletionCheckInterval = 3 * time.Second

// removeDeleted frees the space of the files that had no link at the previous call.
func (c *fileCache) removeDeleted() {
	c.mutex.Lock()
	entryCount := len(c.entries)
	maps.DeleteFunc(c.entries, func(_ fileVersion, entry *fileCacheEntry) bool { return entry.isDeleted })
	entries := slices.Collect(maps.Values(c.entries))
	c.mutex.Unlock()
	if len(entries) < entryCount {
		runtime.GC() // closes those that no unsaved segment has
	}
	for _, entry := range entries {
		if entry.permanentFile != nil {
			info, err := entry.permanentFile.Stat()
			entry.isDeleted = err != nil || info.Sys().(*syscall.Stat_t).Nlink == 0
		}
	}
}
