package agent

// The agent cannot open the files of a chroot or container by their paths, so the shim sends their descriptors.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A descriptor is sent before its event is committed, but another goroutine receives it.
// The wait counts attempts, so that a pause of the agent does not end it.
const (
	sentFilePollInterval = time.Millisecond
	maxSentFilePollCount = 2000
)

func waitForSentFile(hasArrived func() bool) {
	for count := 0; !hasArrived() && count < maxSentFilePollCount; count++ {
		time.Sleep(sentFilePollInterval)
	}
}

// addSentFile keeps a file that a script of the user uid has mapped. The caller closes sent.
func (c *fileCache) addSentFile(sent *os.File, uid uint32) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(sent.Fd()), &status); err != nil {
		return err
	}
	if status.Mode&unix.S_IFMT != unix.S_IFREG || status.Size > maxBlobSize {
		return nil // the lookup reports it
	}
	file, err := reopenSentFile(sent)
	if errors.Is(err, unix.EBADF) { // it has O_PATH, which shows no permission
		const overflowGID = 65534
		file, err = runAs(credentials{UID: uid, GID: overflowGID}, func() (*os.File, error) { return openHandle(int(sent.Fd()), sent.Name()) })
	}
	if err != nil {
		return err
	}
	version := getFileVersion(&status)
	entry, err := c.addFile(file, version, uid)
	if err != nil {
		return err
	}
	closed := make(chan struct{})
	c.openSentFiles.Store(closed, uid)
	go func() { // the file keeps its mount busy until it is copied, and no lookup may ever ask for this version
		defer close(closed)
		defer c.openSentFiles.Delete(closed)
		if hashed, err := entry.getBlob(); err == nil {
			c.sentHashes.addHash(version, uid, hashed.hash)
		}
	}()
	return nil
}

// waitUntilCopied waits for the files that addSentFile has taken from the user uid.
func (c *fileCache) waitUntilCopied(uid uint32) {
	const timeout = time.Second // a file system may hang, and the connection has further requests
	deadline := time.After(timeout)
	for closed, sender := range c.openSentFiles.Range {
		if sender != uid {
			continue
		}
		select {
		case <-closed.(chan struct{}):
		case <-deadline:
			return
		}
	}
}

// reopenSentFile fails unless the sender could read the regular file through sent.
func reopenSentFile(sent *os.File) (*os.File, error) {
	if _, err := sent.ReadAt(make([]byte, 1), 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	// A duplicate prolongs the script's locks, so it is only for a file that the agent may not open.
	descriptor, err := unix.Open(fmt.Sprintf("/proc/self/fd/%d", sent.Fd()), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		descriptor, err = unix.FcntlInt(sent.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "a file that a script sent"), nil
}

// getSentBlob is getBlob for a mapping with event.RoleSentFile. If an earlier agent received the descriptor,
// the file may have the same path on the host, be under the root directory of the process rootPID, or be in the stores.
func (c *fileCache) getSentBlob(path string, expected fileVersion, reader credentials, rootPID uint32) (*blob, error) {
	if expected.size < 0 || expected.size > maxBlobSize {
		return c.getBlob(path, expected, reader) // which fails
	}
	minChangeTime := expected.changed.Nano() // an earlier entry may be of another file with the same inode
	entry := c.findEntry(expected, minChangeTime, reader)
	for _, root := range []string{"/", fmt.Sprintf("/proc/%d/root", rootPID)} {
		if entry != nil {
			break
		}
		if file, err := runAs(reader, func() (*os.File, error) { return openUnderRoot(root, path) }); err == nil {
			entry, _ = c.addFile(file, expected, reader.UID) // it may be another file
		}
	}
	waitForSentFile(func() bool {
		if entry == nil {
			entry = c.findEntry(expected, minChangeTime, reader)
		}
		return entry != nil
	})
	if entry != nil {
		return entry.getBlob()
	}
	if hash, exists := c.sentHashes.findHash(expected, reader.UID); exists {
		return &blob{hash: hash, size: int(expected.size), changeTime: expected.changed, isHashOnly: true}, nil
	}
	return nil, errors.New("its descriptor did not reach this agent")
}

func openUnderRoot(root, path string) (*os.File, error) {
	directory, err := unix.Open(root, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(directory)
	return openRegularFileAt(directory, path, unix.RESOLVE_IN_ROOT)
}

// hasOtherSystemFiles reports whether bind mounts, as of a systemd unit, give the process pid other files to map than the agent sees.
func hasOtherSystemFiles(pid uint32) bool {
	return slices.ContainsFunc([]string{"/etc/ld.so.cache", "/usr/bin", "/usr/lib", "/usr/local", "/opt"}, func(path string) bool {
		own, _ := identifySource(unix.AT_FDCWD, path, 0)
		other, _ := identifySource(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/root%s", pid, path), 0)
		return other.inode != 0 && other != own
	})
}
