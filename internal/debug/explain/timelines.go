package explain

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
	// eventCount is the size of the processes that were read.
	eventCount uint64
}

// enableTimelines lets the graph read the blocks and handles that began before until. Without it, waits are explained from requests alone.
func (g *conflictGraph) enableTimelines(ctx context.Context, until time.Time) {
	g.timelines = timelineCache{byProcess: map[int]*inspect.Timeline{}, read: func(processIndexes []int) []*inspect.Timeline {
		// The index was built from these processes, so only a cancellation fails here, which the caller reports.
		timelines, _ := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) (*inspect.Timeline, error) {
			timeline, err := g.ReadTimeline(ctx, processIndex, until)
			if err == nil {
				g.extendTimeline(timeline, processIndex)
			}
			return timeline, err
		})
		return timelines
	}}
}

// loadTimelines reads processes in parallel, up to maxScanEventCount events in all.
func (g *conflictGraph) loadTimelines(processIndexes []int) {
	cache := &g.timelines
	var missing []int
	for _, index := range processIndexes {
		if size := g.Processes[index].EventCount; cache.read != nil && cache.byProcess[index] == nil && (cache.eventCount+size <= maxScanEventCount || len(processIndexes) == 1) {
			missing, cache.eventCount = append(missing, index), cache.eventCount+size
		} else if cache.read != nil && cache.byProcess[index] == nil {
			g.addSearchLimit(limitTimelines)
		}
	}
	if len(missing) > 0 {
		for position, timeline := range cache.read(missing) {
			cache.byProcess[missing[position]] = timeline
		}
	}
}

func (g *conflictGraph) getTimeline(processIndex int) *inspect.Timeline {
	g.loadTimelines([]int{processIndex})
	return cmp.Or(g.timelines.byProcess[processIndex], &inspect.Timeline{})
}

// listHandles returns the handles of some processes that isSelected accepts.
func (g *conflictGraph) listHandles(processIndexes []int, isSelected func(*inspect.Handle) bool) (handles []*inspect.Handle) {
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

func (e *Explainer) isRunningAt(processIndex int, instant time.Time) bool {
	start, end := e.getLifetime(processIndex)
	return !start.After(instant) && !end.Before(instant)
}

// listRunningProcesses returns the processes that ran at instant and that isSelected accepts.
func (e *Explainer) listRunningProcesses(instant time.Time, isSelected func(processIndex int) bool) []int {
	return slices.DeleteFunc(e.ListProcessIndexes(), func(index int) bool { return !isSelected(index) || !e.isRunningAt(index, instant) })
}

// isSentOn reports whether a request used the socket of a handle.
func (r *request) isSentOn(handle *inspect.Handle) bool {
	return !r.isFile && r.id.Process == handle.Process && (r.local == handle.Description.Local || r.local.IsZero()) && handle.IsOpenAt(r.sendTime) && r.address == handle.Peer.String()
}

// findSocket returns the handle on which a request was sent, or nil.
func (g *conflictGraph) findSocket(sent *request) *inspect.Handle {
	if handles := g.listHandles([]int{sent.id.Process}, sent.isSentOn); len(handles) > 0 {
		return handles[len(handles)-1]
	}
	return nil
}
