package agent

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxSourceCount = 4096
	// The shim sends a file again if it omits a read over a second later. A source that was not sent for minSourceIdleTime
	// becomes inactive once no ring can have an unread range in it. Its path is kept for maxSourceIdleTime.
	minSourceIdleTime, maxSourceIdleTime = time.Second, 10 * time.Minute
)

// dataDirectories are on mounts that no script unmounts, unless it has mounted them.
var dataDirectories = []string{"/", "/usr", "/var", "/var/tmp", "/tmp", "/home", "/opt", "/srv"}

var errTemporaryMount = errors.New("the file is on a mount that the script may unmount")

type sourceKey struct {
	uid           uint32
	device, inode uint64
}

// fileSource is a large file of which the scripts of one user have read more than their rings hold.
type fileSource struct {
	key  sourceKey
	path string
	// handle has O_PATH, and outlives a deletion. It would keep a mount busy, so it is nil if a script might unmount that and path is valid.
	// It also keeps the space of a deleted file, so it is closed with the last reference.
	handle atomic.Pointer[os.File]
	// referenceCount counts the uses of unsaved blocks, and sourceTable.active.
	referenceCount atomic.Int64
	unsaved        unsavedBlocks
	// The mutex of sourceTable guards these.
	sentTime time.Time
	idlePass uint64 // in which the source was found idle, or 0
}

// open has the kernel check the permission, since sending a descriptor with O_PATH needs none.
func (s *fileSource) open(reader credentials) (file *os.File, err error) {
	handle, handleErr := s.handle.Load().SyscallConn()
	if handleErr == nil {
		handleErr = handle.Control(func(descriptor uintptr) {
			file, err = runAs(reader, func() (*os.File, error) { return openHandle(int(descriptor), s.path) })
		})
	}
	if handleErr != nil { // it is nil or closed
		return openAs(reader, s.path)
	}
	return file, err
}

func (s *fileSource) releaseHandle() {
	if s.referenceCount.Add(-1) == 0 {
		s.closeHandle()
	}
}

func (s *fileSource) closeHandle() {
	if handle := s.handle.Swap(nil); handle != nil {
		go func() { _ = handle.Close() }() // freeing a deleted file waits for the disk
	}
}

// sourceTable is safe for concurrent use.
type sourceTable struct {
	mutex   sync.Mutex
	sources map[sourceKey]*fileSource
	active  map[*fileSource]bool // those in which a ring may have an unread range
	mounts  settledMounts
	// seriesCount is the number of series of reads that are being hashed, and inMemoryCount that of those that need no file.
	seriesCount, inMemoryCount atomic.Int64
	queuedSize                 int // of the buffers in each lookahead.queue; the drain loop owns it
	// watchCount is the number of calls of watchPath. Once isStopping is set, each checks one more time.
	watchCount atomic.Int64
	isStopping atomic.Bool
	areNeeded  atomic.Bool // the latest argument of ring.Reader.SetNeedsSources
}

func (t *sourceTable) findSource(key sourceKey) (source *fileSource, isActive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sources[key], t.active[t.sources[key]]
}

func (t *sourceTable) hasActiveSource() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.active) != 0
}

// addSource takes a file that a script of the user uid reads. The caller closes sent.
func (t *sourceTable) addSource(sent *os.File, uid uint32) error {
	key, err := identifySource(int(sent.Fd()), "", uid)
	if err != nil {
		return err
	}
	source, err := t.newSource(sent, key)
	if errors.Is(err, errTemporaryMount) {
		return nil // its omitted reads become gaps
	}
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sources == nil {
		t.sources, t.active = map[sourceKey]*fileSource{}, map[*fileSource]bool{}
	}
	if earlier := t.sources[key]; t.active[earlier] && earlier.handle.Load() != nil { // without a handle, the inode may have been reused
		source.releaseHandle()
		source = earlier
	} else {
		t.deactivateSource(earlier)
	}
	t.sources[key], t.active[source], source.sentTime, source.idlePass = source, true, time.Now(), 0
	if len(t.sources) > maxSourceCount {
		oldest := slices.MinFunc(slices.Collect(maps.Values(t.sources)), func(a, b *fileSource) int { return a.sentTime.Compare(b.sentTime) })
		t.deactivateSource(oldest)
		delete(t.sources, oldest.key)
	}
	return nil
}

func (t *sourceTable) deactivateSource(source *fileSource) {
	if t.active[source] {
		delete(t.active, source)
		source.releaseHandle()
	}
}

func identifySource(descriptor int, path string, uid uint32) (sourceKey, error) {
	var status unix.Statx_t
	const flags = unix.AT_EMPTY_PATH | unix.AT_STATX_DONT_SYNC | unix.AT_NO_AUTOMOUNT
	err := unix.Statx(descriptor, path, flags, unix.STATX_INO|unix.STATX_TYPE, &status)
	if err == nil && status.Mode&unix.S_IFMT != unix.S_IFREG {
		err = errors.New("it is not a regular file")
	}
	return sourceKey{uid, unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino}, err
}

func (t *sourceTable) newSource(sent *os.File, key sourceKey) (*fileSource, error) {
	link := fmt.Sprintf("/proc/self/fd/%d", sent.Fd())
	path, err := os.Readlink(link)
	if err != nil {
		return nil, err
	}
	var handle *os.File
	if isOnPermanentMount(sent) || isOnMountOf(sent, t.mounts.listDataDirectories()...) {
		handle, err = os.OpenFile(link, unix.O_PATH, 0)
	} else if handle = reopenOnDataMount(sent, key, t.mounts.listDataDirectories()); handle == nil {
		switch found, _ := identifySource(unix.AT_FDCWD, path, key.uid); {
		case found == key && t.mounts.containsMount(getMountID(unix.AT_FDCWD, path)):
		case found != key && isOnOverlay(sent):
			handle, err = os.OpenFile(link, unix.O_PATH, 0)
		default:
			err = errTemporaryMount
		}
	}
	source := &fileSource{key: key, path: path}
	source.handle.Store(handle)
	source.referenceCount.Store(1)
	return source, err
}

// releaseIdleSources runs in the drain loop, after a full pass.
func (a *Agent) releaseIdleSources(now time.Time) {
	table := &a.sources
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for key, source := range table.sources {
		mayHaveRange := func(s *script) bool { return s.Credentials.UID == key.uid && !s.isDrainedAfter(source.idlePass) }
		switch idleTime := now.Sub(source.sentTime); {
		case idleTime > maxSourceIdleTime:
			a.releaseSource(source)
			delete(table.sources, key)
		case a.isPaused: // no further range is read
			a.releaseSource(source)
		case idleTime <= minSourceIdleTime || !table.active[source]:
		case source.idlePass == 0:
			source.idlePass = a.pass
		case !slices.ContainsFunc(a.scripts, mayHaveRange):
			a.releaseSource(source)
		}
	}
}

// releaseSource needs the mutex of a.sources.
func (a *Agent) releaseSource(source *fileSource) {
	if !a.sources.active[source] {
		return
	}
	a.sources.deactivateSource(source)
	a.sources.watchCount.Add(1)
	go func() { // the file system may hang, so only the shutdown's timeout waits for it
		defer a.sources.watchCount.Add(-1)
		a.watchPath(source)
	}()
}
