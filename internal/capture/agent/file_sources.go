package agent

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxSourceCount = 4096
	// An idle source is removed once no ring can have an unread range in it, or else after maxSourceIdleTime.
	minSourceIdleTime, maxSourceIdleTime = 3 * time.Second, 10 * time.Minute
)

// dataDirectories are on mounts that no script unmounts.
var dataDirectories = []string{"/", "/usr", "/var", "/var/tmp", "/tmp", "/home", "/opt", "/srv"}

var errTemporaryMount = errors.New("the file is on a mount that the script may unmount")

type sourceKey struct {
	uid           uint32
	device, inode uint64
}

// fileSource is a large file that the scripts of one user read.
type fileSource struct {
	key  sourceKey
	path string
	// handle has O_PATH, and outlives a deletion. It would keep a mount busy, so it is nil if a script might unmount that and path is valid.
	handle *os.File
	// The mutex of sourceTable guards these.
	sentTime time.Time
	idlePass uint64 // in which the source was found idle, or 0
}

// open has the kernel check the permission, since sending a descriptor with O_PATH needs none.
func (s *fileSource) open(reader credentials) (*os.File, error) {
	if s.handle == nil {
		return openAs(reader, s.path)
	}
	defer runtime.KeepAlive(s.handle)
	return runAs(reader, func() (*os.File, error) { return openHandle(int(s.handle.Fd()), s.path) })
}

// sourceTable is safe for concurrent use.
type sourceTable struct {
	mutex   sync.Mutex
	sources map[sourceKey]*fileSource
	mounts  settledMounts
}

func (t *sourceTable) findSource(key sourceKey) *fileSource {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sources[key]
}

// addSource takes a file that a script of the user uid reads. The caller closes sent.
func (t *sourceTable) addSource(sent *os.File, uid uint32) error {
	key, err := identifySource(int(sent.Fd()), "", uid)
	source := t.findSource(key)
	if err == nil && (source == nil || source.handle == nil) { // without a handle, the inode may have been reused
		source, err = t.newSource(sent, key)
	}
	if errors.Is(err, errTemporaryMount) {
		return nil // its reads keep their payloads
	}
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sources == nil {
		t.sources = map[sourceKey]*fileSource{}
	}
	t.sources[key], source.sentTime, source.idlePass = source, time.Now(), 0
	if len(t.sources) > maxSourceCount {
		byAge := func(a, b *fileSource) int { return a.sentTime.Compare(b.sentTime) }
		delete(t.sources, slices.MinFunc(slices.Collect(maps.Values(t.sources)), byAge).key)
	}
	return nil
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
	source := &fileSource{key: key, path: path}
	if isOnMountOf(sent, dataDirectories...) {
		source.handle, err = os.OpenFile(link, unix.O_PATH, 0)
		return source, err
	}
	source.handle = reopenOnDataMount(sent, key)
	found, _ := identifySource(unix.AT_FDCWD, path, key.uid)
	switch {
	case source.handle != nil, found == key && t.mounts.containsMount(getMountID(unix.AT_FDCWD, path)):
	case found != key && isOnOverlay(sent):
		source.handle, err = os.OpenFile(link, unix.O_PATH, 0)
	default:
		err = errTemporaryMount
	}
	return source, err
}

// removeIdleSources runs in the drain loop.
func (a *Agent) removeIdleSources(now time.Time) {
	table := &a.sources
	table.mutex.Lock()
	defer table.mutex.Unlock()
	initialCount, drainedPass := len(table.sources), a.pass
	if initialCount == 0 {
		return
	}
	for _, s := range a.scripts {
		for _, p := range s.processes {
			drainedPass = min(drainedPass, p.drainedPass)
		}
	}
	for key, source := range table.sources {
		switch idleTime := now.Sub(source.sentTime); {
		case idleTime > maxSourceIdleTime, source.idlePass != 0 && drainedPass > source.idlePass:
			delete(table.sources, key)
		case idleTime > minSourceIdleTime && source.idlePass == 0:
			source.idlePass = a.pass
		}
	}
	if len(table.sources) < initialCount {
		a.blocks.removeBlocks(func(block *fileBlock) bool { return table.sources[block.source] == nil })
		go runtime.GC() // closes the handles that no unsaved blob has, which frees the space of deleted files
	}
}
