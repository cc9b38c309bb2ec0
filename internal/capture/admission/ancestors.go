package admission

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"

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

// MayHaveRelayedInput reports whether the standard input of pid is a pipe that its parent sudo may have put in place of
// its own, as it does in order to log the input.
func MayHaveRelayedInput(pid uint32) bool {
	parentDirectory := fmt.Sprint("/proc/", readParentPID(pid))
	if name, _ := os.ReadFile(parentDirectory + "/comm"); string(name) != "sudo\n" { // the parent may have ended
		return false
	}
	input, err := os.Readlink(fmt.Sprint("/proc/", pid, "/fd/0"))
	parentInput, _ := os.Readlink(parentDirectory + "/fd/0") // only root may read it
	return err != nil || strings.HasPrefix(input, "pipe:") && input != parentInput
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
