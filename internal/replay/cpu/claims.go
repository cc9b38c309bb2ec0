package cpu

import (
	"os"

	"golang.org/x/sys/unix"
)

// SharedClaimPath is a file that every user of a machine can open, and that nothing else locks.
const SharedClaimPath = "/sys/devices/system/cpu/online"

// maxClaimantCount bounds the claimants of one group that are counted.
const maxClaimantCount = 64

// claims are open file description locks on single bytes, which the kernel drops when their process
// ends. Byte n stands for core n, and each claimant locks one of its group's bytes after those.
type claims struct {
	file        *os.File
	groupOffset int
}

// openClaims registers a claimant in the group of those whose allowed cores start with firstCore.
func openClaims(path string, firstCore int) (*claims, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	opened := &claims{file, maxCoreCount + firstCore*maxClaimantCount}
	for index := range maxClaimantCount {
		if opened.tryLock(opened.groupOffset + index) {
			break
		}
	}
	return opened, nil
}

func (c *claims) controlLock(command int, lockType int16, offset int) (resultType int16, err error) {
	lock := unix.Flock_t{Type: lockType, Start: int64(offset), Len: 1}
	err = unix.FcntlFlock(c.file.Fd(), command, &lock)
	return lock.Type, err
}

func (c *claims) isLockedByOther(offset int) bool {
	conflict, err := c.controlLock(unix.F_OFD_GETLK, unix.F_WRLCK, offset)
	return err == nil && conflict != unix.F_UNLCK
}

// tryLock takes a read lock, the only kind that a read-only file permits, and gives it up if there is another.
func (c *claims) tryLock(offset int) bool {
	if _, err := c.controlLock(unix.F_OFD_SETLK, unix.F_RDLCK, offset); err != nil {
		return false
	}
	if c.isLockedByOther(offset) {
		c.unlock(offset)
		return false
	}
	return true
}

func (c *claims) unlock(offset int) {
	_, _ = c.controlLock(unix.F_OFD_SETLK, unix.F_UNLCK, offset) // closing the file unlocks it too
}

// countClaimants includes this one.
func (c *claims) countClaimants() int {
	count := 1
	for index := range maxClaimantCount {
		if c.isLockedByOther(c.groupOffset + index) {
			count++
		}
	}
	return count
}
