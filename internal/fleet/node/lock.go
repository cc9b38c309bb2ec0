package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lockCheckInterval = time.Second
	// exitTimeout is how long a node waits for its predecessor. A killed process keeps its lock while the kernel frees its memory.
	exitTimeout = 5 * time.Second
)

// acquireLock takes a POSIX record lock. Unlike a PID file it cannot become stale, and
// unlike flock(2) it tells other processes the PID of its holder.
func acquireLock(path string, timeout time.Duration) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	tryLock := func() error { return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) }
	err = tryLock()
	if err != nil {
		waitForHolderExit(file, timeout)
		err = tryLock()
	}
	if err == nil {
		return file, nil
	}
	defer file.Close()
	if pid, _ := queryLock(file); pid != 0 {
		return nil, fmt.Errorf("already running with PID %d", pid)
	}
	return nil, fmt.Errorf("lock %s: %w", path, err)
}

// waitForHolderExit waits for the process and not for the lock, which is released before its ports and directories are.
func waitForHolderExit(file *os.File, timeout time.Duration) {
	pid, _ := queryLock(file) // it is 0 after an error, which pidfd_open rejects
	descriptor, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	for deadline := time.Now().Add(timeout); ; {
		_, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, int(max(time.Until(deadline), 0).Milliseconds()))
		if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// FindLockHolder returns the PID of the node that has locked path, or 0 if there is
// none. The node itself must not call it: closing the file would release the lock.
func FindLockHolder(path string) (int, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return queryLock(file)
}

func queryLock(file *os.File) (int, error) {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil {
		return 0, fmt.Errorf("query the lock on %s: %w", file.Name(), err)
	}
	if lock.Type == unix.F_UNLCK {
		return 0, nil
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("%s is locked by a process in another PID namespace", file.Name())
	}
	return int(lock.Pid), nil
}

// watchLock keeps file open, and calls onDeleted once path no longer names it.
func watchLock(file *os.File, path string, onDeleted func()) {
	for range time.Tick(lockCheckInterval) {
		locked, lockedError := file.Stat()
		current, currentError := os.Stat(path)
		if errors.Is(currentError, fs.ErrNotExist) || lockedError == nil && currentError == nil && !os.SameFile(locked, current) {
			onDeleted()
			return
		}
	}
}
