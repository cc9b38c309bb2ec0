package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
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
	s.hostIDs, s.innerIDs = map[int]int{}, map[int]int{}
	for _, name := range s.listChildren() {
		hostID, _ := strconv.Atoi(name)
		innerID := knownIDs[hostID]
		if innerID == 0 {
			innerID = readInnerID(hostID)
		}
		s.hostIDs[innerID], s.innerIDs[hostID] = hostID, innerID
	}
}

func (s *Sandbox) listChildren() []string {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.command.Process.Pid))
	return strings.Fields(string(children))
}

// HasKilledProcess reports whether the machine has killed a process that has ended by now. No replayed code can send SIGKILL.
func (s *Sandbox) HasKilledProcess() bool {
	deadline := time.Now().Add(startTimeout)
	for _, name := range s.listChildren() {
		for isExiting(name) && !s.template.HasEnded() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.template.SendSystemCall(unix.SYS_GETTID) // its reply follows the handler that has reaped them
	return s.awaitSuccess() != nil || s.template.HasKilledChild()
}

// isExiting reports whether a process has begun to exit, and has not been reaped.
func isExiting(hostID string) bool {
	const flagsField, exitingFlag = 6, 4 // after the name; PF_EXITING
	status, _ := os.ReadFile("/proc/" + hostID + "/stat")
	fields := strings.Fields(string(status[bytes.LastIndexByte(status, ')')+1:]))
	if len(fields) <= flagsField {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsField], 10, 64)
	return flags&exitingFlag != 0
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
