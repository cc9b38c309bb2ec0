package access

import (
	"sort"
	"time"

	"reprise/internal/model/event"
)

// Clock converts one host's CLOCK_MONOTONIC to its wall clock.
type Clock struct {
	samples []event.ClockSample
}

// NewClock returns the clock of the host that ran script.
func NewClock(log event.Log, script *event.Script) *Clock {
	return &Clock{samples: log.ListClockSamples(script.BootID)}
}

// GetWallTime converts with the last sample at or before monotonic, so that a step of
// the wall clock shows where it was observed. Without samples the offset is 0.
func (c *Clock) GetWallTime(monotonic int64) time.Time {
	if len(c.samples) == 0 {
		return time.Unix(0, monotonic)
	}
	next := sort.Search(len(c.samples), func(index int) bool { return c.samples[index].Monotonic > monotonic })
	sample := &c.samples[max(next-1, 0)]
	return time.Unix(0, monotonic-sample.Monotonic+sample.Realtime)
}
