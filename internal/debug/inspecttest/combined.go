package inspecttest

import (
	"context"
	"errors"
	"slices"
	"sort"

	"reprise/internal/model/event"
	"reprise/internal/recording"
)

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
			if position > 0 {
				process.Name = recording.QualifyProcessName(process.Name, process.Script.Run)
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
