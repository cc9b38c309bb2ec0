package recording

// This file finds the starts of a reused name that stay with a failed script because they are close to it in time.

import (
	"slices"
	"sort"
	"time"

	"reprise/internal/model/event"
)

// MaxNearbyStartDistance is the longest time between a failed start and a repetition that stays with it, for any retention period.
const MaxNearbyStartDistance = time.Hour

// StartTimeline searches the lifetimes of starts.
type StartTimeline struct {
	starts     []Interval
	latestEnds []time.Time // latestEnds[index] is the latest End in starts[:index+1]
}

// NewStartTimeline returns the timeline of starts, which must be sorted by Start.
func NewStartTimeline(starts []Interval) StartTimeline {
	timeline := StartTimeline{starts: starts}
	var latestEnd time.Time
	for _, start := range starts {
		if start.End.After(latestEnd) {
			latestEnd = start.End
		}
		timeline.latestEnds = append(timeline.latestEnds, latestEnd)
	}
	return timeline
}

// findRange returns the smallest half-open range of indexes with all starts within distance of the start that contains script.
func (t StartTimeline) findRange(script Interval, distance time.Duration) (firstIndex, endIndex int) {
	countUntil := func(limit time.Time) int {
		return sort.Search(len(t.starts), func(index int) bool { return t.starts[index].Start.After(limit) })
	}
	for _, start := range slices.Backward(t.starts[:countUntil(script.Start)]) {
		if !start.End.Before(script.End) {
			script = start
			break
		}
	}
	return sort.Search(len(t.starts), func(index int) bool { return script.Start.Sub(t.latestEnds[index]) <= distance }), countUntil(script.End.Add(distance))
}

// GetNearbySpan returns the span of the starts within distance of the start that contains script, or script if there are none.
func (t StartTimeline) GetNearbySpan(script Interval, distance time.Duration) Interval {
	if firstIndex, endIndex := t.findRange(script, distance); firstIndex < endIndex {
		return Interval{t.starts[firstIndex].Start, t.latestEnds[endIndex-1]}
	}
	return script
}

// listNearbyStarts returns Summary.NearbyStarts. Scripts that begin in one stream are one start.
func (m *Manifest) listNearbyStarts(processes []event.Process, failures []Interval) (nearby []Interval) {
	if len(failures) == 0 {
		return nil
	}
	var starts []Interval
	startIndexes := map[StreamKey]int{}
	for index := range processes {
		if processes[index].Parent != event.NoParent || len(m.Processes[index].Spans) == 0 {
			continue
		}
		stream, lifetime := m.Streams[m.Processes[index].Spans[0].Stream].StreamKey, m.getLifetime(processes, index)
		if startIndex, isKnown := startIndexes[stream]; isKnown {
			starts[startIndex] = computeSpan([]Interval{starts[startIndex], lifetime})
		} else {
			startIndexes[stream] = len(starts)
			starts = append(starts, lifetime)
		}
	}
	slices.SortStableFunc(starts, func(a, b Interval) int { return a.Start.Compare(b.Start) })
	timeline, endIndexes := NewStartTimeline(starts), map[int]int{}
	for _, failure := range failures {
		firstIndex, endIndex := timeline.findRange(failure, MaxNearbyStartDistance)
		endIndexes[firstIndex] = max(endIndexes[firstIndex], endIndex)
	}
	endIndex := 0
	for index, start := range starts {
		if endIndex = max(endIndex, endIndexes[index]); index < endIndex {
			nearby = append(nearby, start)
		}
	}
	return nearby
}
