package sandbox

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// MapProcessIDs returns the host's PID of the template and of each live process, by its PID
// inside the sandbox. A process that starts or ends meanwhile may be missing, and without
// CONFIG_PROC_CHILDREN the result is empty.
func (s *Sandbox) MapProcessIDs() map[int]int {
	template := s.command.Process.Pid
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", template))
	if err != nil {
		return nil
	}
	hostIDs := map[int]int{}
	for _, name := range append(strings.Fields(string(children)), strconv.Itoa(template)) {
		hostID, _ := strconv.Atoi(name)
		if innerID := readInnerID(hostID); innerID != 0 {
			hostIDs[innerID] = hostID
		}
	}
	return hostIDs
}

// FindHostID returns the host's PID of the process that has innerID inside the sandbox, or 0. It
// lists the processes only if the last listing lacks that one, so finding all of them takes linear time.
func (s *Sandbox) FindHostID(innerID int) int {
	if innerID == 0 {
		return 0
	}
	s.hostIDMutex.Lock()
	defer s.hostIDMutex.Unlock()
	if readInnerID(s.hostIDs[innerID]) != innerID { // PIDs are reused
		s.hostIDs = s.MapProcessIDs()
	}
	return s.hostIDs[innerID]
}

// readInnerID returns 0 if no process has hostID.
func readInnerID(hostID int) (innerID int) {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(hostID) + "/status")
	_, rest, _ := strings.Cut(string(status), "\nNSpid:")
	line, _, _ := strings.Cut(rest, "\n")
	if ids := strings.Fields(line); len(ids) > 0 { // from the outermost namespace to the innermost
		innerID, _ = strconv.Atoi(ids[len(ids)-1])
	}
	return innerID
}
