package replay

import (
	"slices"
	"testing"
	"time"
)

// SetSearchTimeout gives each round of a preemptionSearch the same timeout until the end of t, which must not be parallel.
func SetSearchTimeout(t *testing.T, timeout time.Duration) {
	previous := searchTimeouts
	searchTimeouts = slices.Repeat([]time.Duration{timeout}, len(previous))
	t.Cleanup(func() { searchTimeouts = previous })
}

// CountChannels returns the number of processes that exist in the sandbox.
func (s *Session) CountChannels() (count int) {
	for _, index := range s.options.Selected {
		if s.processes[index].channel != nil {
			count++
		}
	}
	return count
}

// FindHostID returns the PID of a replayed process, or 0.
func (s *Session) FindHostID(processIndex int) int { return s.processes[processIndex].findHostID() }

// GetUncommittedSize returns the size of the output that a process has computed ahead.
func (s *Session) GetUncommittedSize(processIndex int) int {
	queue := &s.processes[processIndex].commits
	return int(queue.addedSize - queue.committedSize.Load())
}
