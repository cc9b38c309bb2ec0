package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
	"weak"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/sites"
	"reprise/internal/model/event"
)

// credentials are those of a script when it was admitted.
type credentials struct {
	UID    uint32   `json:"uid"`
	GID    uint32   `json:"gid"`
	Groups []uint32 `json:"groups,omitempty"`
}

// fileVersion identifies the content of a file.
type fileVersion struct {
	device, inode uint64
	size          int64
	modified      unix.Timespec
	changed       unix.Timespec
}

func getFileVersion(status *unix.Stat_t) fileVersion {
	return fileVersion{device: status.Dev, inode: status.Ino, size: status.Size, modified: status.Mtim, changed: status.Ctim}
}

// findMappedFile returns the file of an mmap input whose content the shim left to the agent.
func findMappedFile(e *event.Event) (path []byte, version fileVersion, exists bool) {
	var status unix.Stat_t
	encoded, path := e.Buffers.Find(event.RoleFileStatus), e.Buffers.Find(event.RoleFilePath)
	if len(encoded) != int(unsafe.Sizeof(status)) || path == nil || e.Buffers.Find(event.RoleFileContent) != nil ||
		e.Buffers.Find(event.RoleFileContent|event.RoleReference) != nil {
		return nil, fileVersion{}, false
	}
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&status)), len(encoded)), encoded)
	return path, getFileVersion(&status), true
}

// fileCache hashes each version of a mapped file once. Its blobs keep their files open, so
// a package upgrade cannot remove content that a segment refers to; the garbage collector
// closes a file once neither the cache nor an unsaved segment has it. A file on a mount that may be
// unmounted is copied to memory instead. The cache is safe for concurrent use.
type fileCache struct {
	mutex      sync.Mutex
	entries    map[fileVersion]*fileCacheEntry
	copies     sync.Map // of weak.Pointer[os.File], by event.Hash
	copiedSize atomic.Int64
	checkTime  time.Time // of the latest removeDeleted
	isChecking atomic.Bool
	// evictedFiles are the deleted files that are still open, and collectionRound counts the calls of removeDeleted since the last was added.
	evictedFiles    []weak.Pointer[os.File]
	collectionRound int
	sentHashes      sentHashLog
	openSentFiles   sync.Map // by a channel that is closed with the file, the UID of its sender
	// ringCopyMutex keeps a copy in a ring file from being freed while it is read.
	ringCopyMutex sync.RWMutex
}

type fileCacheEntry struct {
	getBlob  func() (*blob, error)
	lastUsed time.Time
	checksum uint32          // from checksumRecurringFile
	isReader map[uint32]bool // by UID
	file     *os.File        // closed once the blob has a copy
	// isPermanent keeps the entry for as long as it has a link, since a script may run it and then delete it.
	isPermanent bool
	isDeleted   bool // as of the latest removeDeleted
}

const (
	maxCachedFileCount = 1024
	maxCopiedSize      = 256 << 20 // of all copies; further files stay open
	fileCacheLifetime  = 5 * time.Minute
)

// getBlob returns the blob of the file at path, if it is still the expected version and reader may read it.
func (c *fileCache) getBlob(path string, expected fileVersion, reader credentials) (*blob, error) {
	if expected.size < 0 || expected.size > maxBlobSize {
		return nil, fmt.Errorf("its size of %d bytes exceeds the limit of %d", expected.size, maxBlobSize)
	}
	file, err := openAs(reader, path)
	var entry *fileCacheEntry
	if err == nil {
		entry, err = c.addFile(file, expected, reader.UID)
	}
	if err != nil {
		if entry = c.findReplacedFile(path, expected, reader); entry == nil {
			return nil, err
		}
	}
	return entry.getBlob()
}

// addFile takes ownership of file, which the user readerUID may read.
func (c *fileCache) addFile(file *os.File, expected fileVersion, readerUID uint32) (*fileCacheEntry, error) {
	version, err := checkVersion(file, expected)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	isPermanent := isOnPermanentMount(file)
	checksum := checksumRecurringFile(file, version)
	c.mutex.Lock()
	entry := c.entries[version]
	if entry == nil || entry.checksum != checksum {
		c.reserveEntry()
		hasRecurred := entry != nil
		createBlob := func() (*blob, error) {
			created, err := c.createBlob(file, version)
			if err == nil && hasRecurred { // a mapping may be of either content, and so gets event.RoleChangedFile
				created.changeTime.Nsec++
			}
			return created, err
		}
		entry = &fileCacheEntry{checksum: checksum, getBlob: sync.OnceValues(createBlob), isReader: map[uint32]bool{}}
		c.entries[version], entry.file, entry.isPermanent = entry, file, isPermanent
	} else {
		defer file.Close()
	}
	entry.lastUsed, entry.isReader[readerUID] = time.Now(), true
	c.mutex.Unlock()
	return entry, nil
}

// checksumRecurringFile returns the checksum of a file whose version does not identify its content, and otherwise 0.
func checksumRecurringFile(file *os.File, version fileVersion) uint32 {
	if !sites.MayRecur(version.changed.Nano()) {
		return 0
	}
	digest := crc32.NewIEEE()
	_, _ = io.Copy(digest, io.NewSectionReader(file, 0, version.size)) // hashFile reports an error
	return digest.Sum32()
}

// reserveEntry evicts the least recently used entry of a full cache. A recent one may be the only way to a file that was sent.
func (c *fileCache) reserveEntry() {
	if c.entries == nil {
		c.entries = map[fileVersion]*fileCacheEntry{}
	}
	if len(c.entries) >= maxCachedFileCount {
		byLastUse := func(a, b fileVersion) int { return c.entries[a].lastUsed.Compare(c.entries[b].lastUsed) }
		delete(c.entries, slices.MinFunc(slices.Collect(maps.Keys(c.entries)), byLastUse))
	}
}

func (c *fileCache) removeUnused(now time.Time, areReferencesSaved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for version, entry := range c.entries {
		if now.Sub(entry.lastUsed) > fileCacheLifetime && !entry.isPermanent {
			delete(c.entries, version)
		}
	}
	if now.Sub(c.checkTime) >= deletionCheckInterval && c.isChecking.CompareAndSwap(false, true) {
		c.checkTime = now
		go func() { // the disk may hang
			defer c.isChecking.Store(false)
			c.removeDeleted(areReferencesSaved)
		}()
	}
}

// checkVersion returns the current version of file. Its change time may differ from the
// expected one, since a new link or mode leaves the content as it was; see event.RoleChangedFile.
func checkVersion(file *os.File, expected fileVersion) (fileVersion, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return fileVersion{}, err
	}
	expected.changed = status.Ctim
	if getFileVersion(&status) != expected {
		return fileVersion{}, errors.New("it was modified or replaced after it was mapped")
	}
	return expected, nil
}

func hashFile(file *os.File, version fileVersion) (*blob, error) {
	digest := sha256.New()
	if _, err := io.CopyN(digest, io.NewSectionReader(file, 0, version.size), version.size); err != nil {
		return nil, err
	}
	version, err := checkVersion(file, version)
	if err != nil {
		return nil, err
	}
	return &blob{hash: event.Hash(digest.Sum(nil)), size: int(version.size), file: file, changeTime: version.changed}, nil
}

// createBlob takes ownership of file.
func (c *fileCache) createBlob(file *os.File, version fileVersion) (*blob, error) {
	hashed, err := hashFile(file, version)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if isOnPermanentMount(file) {
		return hashed, nil
	}
	if copied := c.getCopy(hashed); copied != nil {
		hashed.file = copied
		return hashed, file.Close()
	}
	return hashed, nil
}

// getCopy returns a copy of original in memory, or nil. The containers of one image have different device numbers, and share the copies.
func (c *fileCache) getCopy(original *blob) *os.File {
	if pointer, exists := c.copies.Load(original.hash); exists {
		if copied := pointer.(weak.Pointer[os.File]).Value(); copied != nil {
			return copied
		}
	}
	digest, size := sha256.New(), int64(original.size)
	copied, err := c.copyWithinLimit(io.TeeReader(io.NewSectionReader(original.file, 0, size), digest), size)
	if err != nil || event.Hash(digest.Sum(nil)) != original.hash {
		return nil
	}
	hash, pointer := original.hash, weak.Make(copied)
	c.copies.Store(hash, pointer)
	runtime.AddCleanup(copied, func(hash event.Hash) { c.copies.CompareAndDelete(hash, pointer) }, hash)
	return copied
}

// copyWithinLimit is copyToMemory, unless that would exceed maxCopiedSize.
func (c *fileCache) copyWithinLimit(content io.Reader, size int64) (*os.File, error) {
	releaseSize := func(size int64) { c.copiedSize.Add(-size) }
	if c.copiedSize.Add(size) > maxCopiedSize {
		releaseSize(size)
		return nil, fmt.Errorf("a copy of %d bytes would exceed the limit of %d for all copies", size, maxCopiedSize)
	}
	copied, err := copyToMemory(content, size)
	if err != nil {
		releaseSize(size)
		return nil, err
	}
	runtime.AddCleanup(copied, releaseSize, size)
	return copied, nil
}

func copyToMemory(content io.Reader, size int64) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("mapped-file", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memfd_create: %w", err)
	}
	copied := os.NewFile(uintptr(descriptor), "a copy of a mapped file")
	if _, err := io.CopyN(copied, content, size); err != nil {
		return nil, errors.Join(err, copied.Close())
	}
	return copied, nil
}

// isOnPermanentMount reports whether file is on the mount of / or /usr, which an open file keeps nobody from unmounting.
func isOnPermanentMount(file *os.File) bool { return isOnMountOf(file, "/usr", "/") }

func getMountID(descriptor int, path string) uint64 {
	var status unix.Statx_t
	_ = unix.Statx(descriptor, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_MNT_ID, &status)
	return status.Mnt_id // 0 after a failure
}

func isOnMountOf(file *os.File, directories ...string) bool {
	mountID := getMountID(int(file.Fd()), "")
	return mountID != 0 && slices.ContainsFunc(directories, func(path string) bool { return mountID == getMountID(unix.AT_FDCWD, path) })
}

// openAs opens a regular file with the permissions of reader, since a script can write any
// path into its ring. The kernel does the check, so directories and ACLs count.
func openAs(reader credentials, path string) (*os.File, error) {
	return runAs(reader, func() (*os.File, error) { return openRegularFile(path) })
}

// runAs calls open with the permissions of reader.
func runAs[Result any](reader credentials, open func() (Result, error)) (result Result, err error) {
	if int(reader.UID) == os.Geteuid() {
		return open()
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // never unlocked, so the thread and its credentials end with the goroutine
		if err = setThreadCredentials(reader); err == nil {
			result, err = open()
		}
	}()
	<-done
	return result, err
}

// setThreadCredentials changes the file system credentials of the calling thread alone.
func setThreadCredentials(reader credentials) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_SETGROUPS, uintptr(len(reader.Groups)), uintptr(unsafe.Pointer(unsafe.SliceData(reader.Groups))), 0); errno != 0 {
		return fmt.Errorf("setgroups: %w", errno)
	}
	// These calls report no error, only the previous value.
	_, _ = unix.Setfsgid(int(reader.GID)), unix.Setfsuid(int(reader.UID))
	gid, _ := unix.SetfsgidRetGid(-1)
	uid, _ := unix.SetfsuidRetUid(-1)
	if uid != int(reader.UID) || gid != int(reader.GID) {
		return fmt.Errorf("cannot assume user %d and group %d", reader.UID, reader.GID)
	}
	// Capabilities that a service manager grants to an agent that is not root survive setfsuid.
	var none [2]unix.CapUserData
	return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
}

// openRegularFile never opens a device or FIFO, which can block or have an effect.
func openRegularFile(path string) (*os.File, error) {
	return openRegularFileAt(unix.AT_FDCWD, path, 0)
}

func openRegularFileAt(directory int, path string, resolveFlags uint64) (*os.File, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS | resolveFlags}
	handle, err := unix.Openat2(directory, path, &how)
	if err != nil {
		return nil, fmt.Errorf("openat2: %w", err)
	}
	defer unix.Close(handle)
	return openHandle(handle, path)
}

// openHandle opens the regular file of a descriptor that may have O_PATH.
func openHandle(handle int, path string) (*os.File, error) {
	var status unix.Stat_t
	if err := unix.Fstat(handle, &status); err != nil {
		return nil, err
	}
	if status.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil, errors.New("it is not a regular file")
	}
	descriptor, err := unix.Open(fmt.Sprintf("/proc/self/fd/%d", handle), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open: %w", err)
	}
	return os.NewFile(uintptr(descriptor), path), nil
}
