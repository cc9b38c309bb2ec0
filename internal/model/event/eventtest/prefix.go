package eventtest

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"reprise/internal/model/event"
)

// CopyLog reads a recording into memory.
func CopyLog(ctx context.Context, source event.Log) (*Log, error) {
	log := NewLog()
	for index, summary := range source.ListProcesses() {
		process := &Process{Process: summary, Index: index, log: log}
		log.processes, log.samples[summary.Script.BootID] = append(log.processes, process), source.ListClockSamples(summary.Script.BootID)
		reader, err := source.OpenEvents(ctx, index)
		if err != nil {
			return nil, err
		}
		for err == nil {
			var batch []event.Event
			batch, err = reader.ReadBatch()
			process.Events = append(process.Events, batch...)
		}
		if _ = reader.Close(); !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	log.readBlob = source.ReadBlob
	return log, nil
}

// CopyPrefix returns the recording of a run that is going on, in which each host has saved the events and
// clock samples before the time that getEndTime returns for its boot ID. A process without a saved event is absent.
func (l *Log) CopyPrefix(getEndTime func(bootID string) int64) *Log {
	prefix := &Log{blobs: l.blobs, readBlob: l.readBlob, samples: map[string][]event.ClockSample{}}
	indexes := make([]int, len(l.processes))
	for index, process := range l.processes {
		copied, bootID := *process, process.Script.BootID
		endTime := getEndTime(bootID)
		prefix.samples[bootID] = slices.DeleteFunc(slices.Clone(l.samples[bootID]), func(sample event.ClockSample) bool { return sample.Monotonic >= endTime })
		count := slices.IndexFunc(process.Events, func(e event.Event) bool { return e.Time >= endTime })
		if indexes[index] = math.MaxInt; count == 0 || process.Parent != event.NoParent && indexes[process.Parent] == math.MaxInt {
			continue
		}
		if count > 0 {
			copied.cutEvents(count)
		}
		if indexes[index] = len(prefix.processes); process.Parent != event.NoParent {
			copied.Parent = indexes[process.Parent]
		}
		prefix.processes = append(prefix.processes, &copied)
	}
	return prefix
}

// cutEvents replaces all but count events with the gap of a running process. It does not modify the original's slices.
func (p *Process) cutEvents(count int) {
	events := p.Events[:count:count]
	p.EventCount, p.AccessCount, p.lastAccess, p.Gaps, p.WaitStatus = p.Events[count].Index, 0, 0, nil, event.UnknownStatus
	for index := range events {
		if gap, isGap := event.FindGap(&events[index], p.lastAccess); isGap {
			p.Gaps, p.lastAccess = append(p.Gaps, gap), p.lastAccess+uint64(max(gap.AccessCount, 0))
		} else if events[index].Kind == event.KindEntry {
			p.lastAccess, p.AccessCount = events[index].Access, p.AccessCount+1
		}
	}
	tail := event.Gap{Kind: event.GapStillRunning, EventIndex: p.EventCount, FirstAccess: p.lastAccess + 1, AccessCount: event.UnknownCount}
	p.Events, p.Gaps = append(events, event.NewGapEvent(tail, 0)), append(p.Gaps, tail)
}

// AddClockSample adds a sample, after the earlier ones of its host.
func (l *Log) AddClockSample(hostAddress string, sample event.ClockSample) {
	l.samples[hostAddress] = append(l.samples[hostAddress], sample)
}
