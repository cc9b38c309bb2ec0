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
		status, _ := os.ReadFile("/proc/" + name + "/status")
		_, rest, _ := strings.Cut(string(status), "\nNSpid:")
		line, _, _ := strings.Cut(rest, "\n")
		if ids := strings.Fields(line); len(ids) > 0 { // from the outermost namespace to the innermost
			hostID, _ := strconv.Atoi(name)
			innerID, _ := strconv.Atoi(ids[len(ids)-1])
			hostIDs[innerID] = hostID
		}
	}
	return hostIDs
}
