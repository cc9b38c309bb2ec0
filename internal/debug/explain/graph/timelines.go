package graph

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
)

// timelineCache reads each process at most once, and only when a wait leads to it.
type timelineCache struct {
	read      func(processIndexes []int) []*inspect.Timeline
	byProcess map[int]*inspect.Timeline
	// visitRecords is Reader.VisitRecords with the context of read.
	visitRecords func(processIndex int, visit func(*inspect.Record) (bool, error)) error
	// eventCount is the size of the processes that were read.
	eventCount uint64
}

// EnableTimelines lets the graph read the blocks and handles that began before until. Without it, waits are explained from requests alone.
func (g *Graph) EnableTimelines(ctx context.Context, until time.Time) {
	g.timelines = timelineCache{byProcess: map[int]*inspect.Timeline{}, read: func(processIndexes []int) []*inspect.Timeline {
		timelines, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) (*inspect.Timeline, error) {
			timeline, err := g.ReadTimeline(ctx, processIndex, until)
			if err == nil {
				g.extendTimeline(timeline, processIndex)
			}
			return timeline, err
		})
		g.KeepReadError(err)
		return timelines
	}, visitRecords: func(processIndex int, visit func(*inspect.Record) (bool, error)) error {
		return g.VisitRecords(ctx, processIndex, visit)
	}}
}

// loadTimelines reads processes in parallel, up to MaxScanEventCount events in all.
func (g *Graph) loadTimelines(processIndexes []int) {
	cache := &g.timelines
	var missing []int
	for _, index := range processIndexes {
		if size := g.Processes[index].EventCount; cache.read != nil && cache.byProcess[index] == nil &&
			(cache.eventCount+size <= MaxScanEventCount || len(processIndexes) == 1) {
			missing, cache.eventCount = append(missing, index), cache.eventCount+size
		} else if cache.read != nil && cache.byProcess[index] == nil {
			g.AddSearchLimit(LimitTimelines)
		}
	}
	if len(missing) > 0 {
		for position, timeline := range cache.read(missing) {
			cache.byProcess[missing[position]] = timeline
		}
	}
}

// GetTimeline returns an empty timeline for a process that could not be read; see GetReadError.
func (g *Graph) GetTimeline(processIndex int) *inspect.Timeline {
	g.loadTimelines([]int{processIndex})
	return cmp.Or(g.timelines.byProcess[processIndex], &inspect.Timeline{})
}

// ListHandles returns the handles of some processes that isSelected accepts.
func (g *Graph) ListHandles(processIndexes []int, isSelected func(*inspect.Handle) bool) (handles []*inspect.Handle) {
	g.loadTimelines(processIndexes)
	for _, index := range processIndexes {
		for _, handle := range cmp.Or(g.timelines.byProcess[index], &inspect.Timeline{}).Handles {
			if isSelected(handle) {
				handles = append(handles, handle)
			}
		}
	}
	return handles
}

// IsRunningAt reports whether instant lies in the lifetime of a process.
func (r *Reader) IsRunningAt(processIndex int, instant time.Time) bool {
	start, end := r.GetLifetime(processIndex)
	return !start.After(instant) && !end.Before(instant)
}

// ListRunningProcesses returns the processes that ran at instant and that isSelected accepts.
func (r *Reader) ListRunningProcesses(instant time.Time, isSelected func(processIndex int) bool) []int {
	return slices.DeleteFunc(r.ListProcessIndexes(), func(index int) bool { return !isSelected(index) || !r.IsRunningAt(index, instant) })
}

// IsSentOn reports whether a request used the socket of a handle.
func (r *Request) IsSentOn(handle *inspect.Handle) bool {
	return !r.IsFile && r.ID.Process == handle.Process && (r.local == handle.Description.Local || r.local.IsZero()) &&
		handle.IsOpenAt(r.SendTime) && r.Address == handle.Peer.String()
}

// FindSocket returns the handle on which a request was sent, or nil.
func (g *Graph) FindSocket(sent *Request) *inspect.Handle {
	if handles := g.ListHandles([]int{sent.ID.Process}, sent.IsSentOn); len(handles) > 0 {
		return handles[len(handles)-1]
	}
	return nil
}
