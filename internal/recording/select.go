package recording

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/base/glob"
	"reprise/internal/model/event"
)

// maxListedNameCount bounds the script names that an error message lists.
const maxListedNameCount = 10

// SelectProcesses returns, in increasing order, the indexes of the processes that match
// any pattern and of their descendants. A pattern is a process name or a glob.
// No patterns select every process; a pattern that matches nothing is an error.
func SelectProcesses(processes []event.Process, patterns []string) ([]int, error) {
	isSelected := make([]bool, len(processes))
	for _, pattern := range patterns {
		if index := findProcess(processes, pattern); index >= 0 {
			isSelected[index] = true
			continue
		}
		hasMatch := false
		for index := range processes {
			isMatch, err := glob.MatchPath(pattern, processes[index].Name)
			if err != nil {
				return nil, fmt.Errorf("process pattern %q: %w", pattern, err)
			}
			if isMatch {
				isSelected[index], hasMatch = true, true
			}
		}
		if !hasMatch {
			return nil, newUnknownProcessError(processes, pattern)
		}
	}
	event.NewProcessTree(processes).AddDescendants(isSelected)
	var indexes []int
	for index := range processes {
		if len(patterns) == 0 || isSelected[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

func findProcess(processes []event.Process, name string) int {
	return slices.IndexFunc(processes, func(process event.Process) bool { return process.Name == name })
}

func newUnknownProcessError(processes []event.Process, pattern string) error {
	var names []string
	for index := range processes {
		if processes[index].Parent == event.NoParent {
			names = append(names, strconv.Quote(processes[index].Name))
		}
	}
	if len(names) > maxListedNameCount {
		names = append(names[:maxListedNameCount], fmt.Sprintf("and %d more", len(names)-maxListedNameCount))
	}
	return fmt.Errorf("no process matches %q; the scripts are %s", pattern, strings.Join(names, ", "))
}

// ParseAccess parses PROCESS:NUMBER and checks that the access exists, possibly inside a gap.
func ParseAccess(processes []event.Process, text string) (processIndex int, access uint64, err error) {
	separator := strings.LastIndexByte(text, ':')
	access, err = strconv.ParseUint(text[separator+1:], 10, 64)
	if separator < 0 || err != nil {
		return 0, 0, fmt.Errorf("access %q is not of the form PROCESS:NUMBER", text)
	}
	name := text[:separator]
	if processIndex = findProcess(processes, name); processIndex < 0 {
		return 0, 0, newUnknownProcessError(processes, name)
	}
	if lastAccess := GetLastAccess(&processes[processIndex]); access == 0 || access > lastAccess {
		return 0, 0, fmt.Errorf("access %q does not exist: process %q has accesses 1 to %d", text, name, lastAccess)
	}
	return processIndex, access, nil
}

// ParseAccessOrEnd is ParseAccess, except that the name of a process stands for its last access.
func ParseAccessOrEnd(processes []event.Process, text string) (processIndex int, access uint64, err error) {
	if index := findProcess(processes, text); index >= 0 {
		text = fmt.Sprintf("%s:%d", text, GetLastAccess(&processes[index]))
	} else if !strings.Contains(text, ":") {
		return 0, 0, newUnknownProcessError(processes, text)
	}
	return ParseAccess(processes, text)
}

// GetLastAccess returns the highest access number that the process is known to have reached.
func GetLastAccess(process *event.Process) uint64 {
	lastAccess := process.AccessCount
	for _, gap := range process.Gaps {
		lastAccess += uint64(max(gap.AccessCount, 0))
	}
	return lastAccess
}

// Outcome says how a process ended.
type Outcome uint8

// The outcomes. That of a process is unknown while it runs, or if its last events are lost.
const (
	OutcomeUnknown Outcome = iota
	OutcomePassed
	OutcomeFailed
)

// GetOutcome returns OutcomeFailed for a process that exited nonzero or was killed.
func GetOutcome(process *event.Process) Outcome {
	switch {
	case process.WaitStatus == 0:
		return OutcomePassed
	case process.HasFailed():
		return OutcomeFailed
	default:
		return OutcomeUnknown
	}
}

// HasFailedScript reports whether a script, not a child, has OutcomeFailed.
func HasFailedScript(processes []event.Process) bool {
	return slices.ContainsFunc(processes, func(process event.Process) bool {
		return process.IsFailedScript()
	})
}
