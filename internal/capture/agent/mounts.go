package agent

// A mount is busy while the agent has one of its large files open. This file keeps that from failing a script's umount.

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A mount is settled after one or two mountCheckIntervals.
const mountCheckInterval = 10 * time.Minute

// settledMounts are those that the agent found at its start or at two successive checks. A script that mounts a volume for
// itself soon unmounts it, and umount(8) is setuid, so no shim retries the call.
type settledMounts struct {
	isSettled atomic.Pointer[map[uint64]bool] // by mount ID
	// The drain loop owns these.
	wasListed map[string]bool // by line of mountinfo
	checkTime time.Time
}

func (m *settledMounts) updateIfDue(now time.Time) {
	if now.Sub(m.checkTime) < mountCheckInterval {
		return
	}
	content, _ := os.ReadFile("/proc/self/mountinfo") // after a failure no mount is settled
	isListed, isSettled := map[string]bool{}, map[uint64]bool{}
	for line := range strings.Lines(string(content)) {
		var mountID uint64
		_, err := fmt.Sscan(line, &mountID)
		isListed[line], isSettled[mountID] = true, err == nil && (m.wasListed == nil || m.wasListed[line])
	}
	m.wasListed, m.checkTime = isListed, now
	m.isSettled.Store(&isSettled)
}

func (m *settledMounts) containsMount(mountID uint64) bool {
	isSettled := m.isSettled.Load()
	return isSettled != nil && (*isSettled)[mountID]
}

// listDataDirectories returns the root directory, and those of dataDirectories whose mounts are settled.
func (m *settledMounts) listDataDirectories() []string {
	return slices.DeleteFunc(slices.Clone(dataDirectories), func(path string) bool {
		return path != "/" && !m.containsMount(getMountID(unix.AT_FDCWD, path))
	})
}

// reopenOnDataMount returns a descriptor with O_PATH of a file that a container sees through a bind mount, or nil.
// Unlike sent, it is on the mount of one of directories.
func reopenOnDataMount(sent *os.File, key sourceKey, directories []string) *os.File {
	handle, _, err := unix.NameToHandleAt(int(sent.Fd()), "", unix.AT_EMPTY_PATH)
	if err != nil {
		return nil
	}
	for _, path := range directories {
		if found, _ := identifySource(unix.AT_FDCWD, path, key.uid); found.device != key.device {
			continue
		}
		directory, err := unix.Open(path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		descriptor, err := unix.OpenByHandleAt(directory, handle, unix.O_PATH|unix.O_CLOEXEC)
		_ = unix.Close(directory)
		if err == nil {
			return os.NewFile(uintptr(descriptor), sent.Name())
		}
	}
	return nil
}

// isOnOverlay recognizes the root directory of a container, which ends with its namespace and not by an umount.
func isOnOverlay(file *os.File) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.OVERLAYFS_SUPER_MAGIC
}
