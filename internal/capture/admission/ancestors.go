package admission

import (
	"bytes"
	"strconv"

	"golang.org/x/sys/unix"
)

// maxAncestorCount bounds the wrappers between a privileged program and the script that it starts.
const maxAncestorCount = 16

// ListAncestorPIDs returns the parent of pid, its parent and so on, without process 1.
func ListAncestorPIDs(pid uint32) (ancestors []uint32) {
	for pid > 1 && len(ancestors) < maxAncestorCount {
		if pid = readParentPID(pid); pid > 1 {
			ancestors = append(ancestors, pid)
		}
	}
	return ancestors
}

// readParentPID returns 0 if /proc does not show pid.
func readParentPID(pid uint32) uint32 {
	file, err := unix.Open("/proc/"+strconv.Itoa(int(pid))+"/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(file)
	var content [128]byte // it starts with "PID (NAME) STATE PPID"
	size, _ := unix.Read(file, content[:])
	status := content[:max(size, 0)]
	fields := bytes.Fields(status[bytes.LastIndexByte(status, ')')+1:])
	if len(fields) < 2 {
		return 0
	}
	parentPID, _ := strconv.ParseUint(string(fields[1]), 10, 32)
	return uint32(parentPID)
}
