package worker

import (
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// repeatFilter drops the events and the output that an earlier attempt has shown. Each process has the same
// events in every attempt, and each stream the same bytes, so counting them suffices. What an attempt
// has shown is causally closed, and the order of the rest thus still honors every gate.
type repeatFilter struct {
	processes []shownCounts
}

type shownCounts struct {
	events  repeatCounter
	streams [descriptor.Stderr + 1]repeatCounter // in bytes, for the first process of a script
}

type repeatCounter struct{ shownCount, attemptCount int }

// countRepeated adds count items to the current attempt, and returns how many of them have been shown.
func (c *repeatCounter) countRepeated(count int) (repeatedCount int) {
	repeatedCount = min(count, c.shownCount-c.attemptCount)
	c.attemptCount += count
	c.shownCount = max(c.shownCount, c.attemptCount)
	return repeatedCount
}

func newRepeatFilter(processCount int) *repeatFilter {
	return &repeatFilter{make([]shownCounts, processCount)}
}

// startAttempt returns options whose Observe and WriteOutput are filtered. They must not be called concurrently.
func (f *repeatFilter) startAttempt(options replay.Options) replay.Options {
	for index := range f.processes {
		counts := &f.processes[index]
		counts.events.attemptCount, counts.streams[descriptor.Stdout].attemptCount, counts.streams[descriptor.Stderr].attemptCount = 0, 0, 0
	}
	if observe := options.Observe; observe != nil {
		options.Observe = func(process int, e *event.Event) error {
			if f.processes[process].events.countRepeated(1) > 0 {
				return nil
			}
			return observe(process, e)
		}
	}
	if write := options.WriteOutput; write != nil {
		options.WriteOutput = func(script int, stream descriptor.Stream, content []byte) error {
			if content = content[f.processes[script].streams[stream].countRepeated(len(content)):]; len(content) == 0 {
				return nil
			}
			return write(script, stream, content)
		}
	}
	return options
}
