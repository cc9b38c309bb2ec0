package replay

import (
	"context"
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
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

// GetCutTime returns the cut on the clock of a script.
func (o *Origin) GetCutTime(root int) int64 { return o.Cut.times[root] }

// FindCutAt is FindFailureCut for a replay of one host that is cut at cutTime, and stopped at endTime.
func FindCutAt(ctx context.Context, log event.Log, store checkpoint.Store, selected []int, cutTime, endTime int64) (*Origin, error) {
	cut := &Cut{times: map[int]int64{}, endTimes: map[int]int64{}}
	for _, index := range selected {
		cut.times[index], cut.endTimes[index] = cutTime, endTime
	}
	return findCutOrigin(ctx, log, store, selected, cut)
}

// CountSkippedAccesses returns the number of accesses before the checkpoint at which the replay of a process has started.
func (r *TrialRunner) CountSkippedAccesses(processIndex int) uint64 {
	return r.stops[processIndex].session.processes[processIndex].skippedCount
}
