package inspect

import (
	"context"
	"errors"
	"slices"
	"sort"
	"strings"
	"time"

	"reprise/internal/model/event"
)

// Overlap selects the runs that were active between two times, and that used one of some peers or ran on a host.
type Overlap struct {
	Start, End time.Time
	// Peers are addresses. Host may be empty.
	Peers []string
	Host  string
	// ChecksClocks also selects the runs whose hosts had a wrong clock, which takes a longer search.
	ChecksClocks bool
	// MaxEventCount bounds the size of all runs together.
	MaxEventCount uint64
}

// CombinedRuns is a recording together with other runs. Its own processes keep their indexes.
type CombinedRuns struct {
	// Analyzer is nil if no other run was opened.
	Analyzer *Analyzer
	// Runs names the other runs, and SkippedRuns those that were too large.
	Runs, SkippedRuns []string
	// Omissions are the reasons, each a clause, for which requests of other runs may be missing.
	Omissions []string
	Close     func() error
}

// IsComplete reports whether no request of another run that Overlap selects is missing, by the clocks of the hosts.
func (c *CombinedRuns) IsComplete() bool { return len(c.Omissions) == 0 }

// combinedLog presents several logs as one, without writing a recording.
type combinedLog struct {
	logs      []event.Log
	offsets   []int // of the first process of each log
	processes []event.Process
}

// CombineLogs returns a log with the processes of own, and then those of the others under the names NAME@RUN.
func CombineLogs(own event.Log, others ...event.Log) event.Log {
	combined := &combinedLog{logs: append([]event.Log{own}, others...)}
	for position, log := range combined.logs {
		offset := len(combined.processes)
		combined.offsets = append(combined.offsets, offset)
		for _, process := range log.ListProcesses() {
			if process.Parent != event.NoParent {
				process.Parent += offset
			}
			if script, _, _ := strings.Cut(process.Name, "/"); position > 0 {
				process.Name = script + "@" + process.Script.Run + process.Name[len(script):]
			}
			combined.processes = append(combined.processes, process)
		}
	}
	return combined
}

func (c *combinedLog) ListProcesses() []event.Process { return c.processes }

func (c *combinedLog) OpenEvents(ctx context.Context, processIndex int) (event.Reader, error) {
	position := sort.SearchInts(c.offsets, processIndex+1) - 1
	return c.logs[position].OpenEvents(ctx, processIndex-c.offsets[position])
}

func (c *combinedLog) ReadBlob(ctx context.Context, hash event.Hash) (content []byte, joined error) {
	for _, log := range c.logs {
		content, err := log.ReadBlob(ctx, hash)
		if err == nil {
			return content, nil
		}
		joined = errors.Join(joined, err)
	}
	return nil, joined
}

func (c *combinedLog) ListClockSamples(bootID string) (samples []event.ClockSample) {
	for _, log := range c.logs {
		samples = append(samples, log.ListClockSamples(bootID)...)
	}
	sort.SliceStable(samples, func(first, second int) bool { return samples[first].Monotonic < samples[second].Monotonic })
	return slices.Compact(samples)
}
