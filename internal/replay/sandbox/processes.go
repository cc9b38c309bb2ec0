package sandbox

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// FindHostID returns the host's PID of the process that has innerID inside the sandbox, or 0, which
// it always does without CONFIG_PROC_CHILDREN. Finding all processes reads the status of each about once.
func (s *Sandbox) FindHostID(innerID int) int {
	if innerID == 0 {
		return 0
	}
	s.hostIDMutex.Lock()
	defer s.hostIDMutex.Unlock()
	isFound := func() bool { return readInnerID(s.hostIDs[innerID]) == innerID } // PIDs are reused
	if !isFound() {
		s.listProcesses(s.innerIDs)
	}
	if !isFound() {
		s.listProcesses(nil)
	}
	return s.hostIDs[innerID]
}

// listProcesses reads the inner PID of each live process that knownIDs lacks. One that starts or ends meanwhile may be missing.
func (s *Sandbox) listProcesses(knownIDs map[int]int) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.command.Process.Pid))
	s.hostIDs, s.innerIDs = map[int]int{}, map[int]int{}
	for name := range strings.FieldsSeq(string(children)) {
		hostID, _ := strconv.Atoi(name)
		innerID := knownIDs[hostID]
		if innerID == 0 {
			innerID = readInnerID(hostID)
		}
		s.hostIDs[innerID], s.innerIDs[hostID] = hostID, innerID
	}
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
