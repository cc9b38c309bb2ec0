package recording

import (
	"cmp"
	"fmt"
	"slices"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

// addScan adds what another stream says about the same process. It does not modify other.
func (p *processScan) addScan(other *processScan, streamIndex int) {
	for _, candidate := range other.Extents {
		candidate.StreamIndex = streamIndex
		p.Extents = append(p.Extents, candidate)
	}
	p.GapEvents = append(p.GapEvents, other.GapEvents...)
	p.ImpliedGaps = joinLists(p.ImpliedGaps, other.ImpliedGaps)
	p.Execs = joinLists(p.Execs, other.Execs)
	p.Forks = joinLists(p.Forks, other.Forks)
	p.Waits = joinLists(p.Waits, other.Waits)
	p.Start = cmp.Or(p.Start, other.Start)
	if other.EndIndex > p.EndIndex {
		p.End, p.EndIndex = other.End, other.EndIndex
	}
}

// joinLists does not copy the only list. Most processes are in one stream.
func joinLists[T any](first, second []T) []T {
	if len(first) == 0 {
		return slices.Clip(second)
	}
	return append(first, second...)
}

// removeDuplicates orders the lists by event index and keeps one element for each event.
func (p *processScan) removeDuplicates() {
	slices.SortStableFunc(p.Extents, func(a, b extent) int {
		return cmp.Or(cmp.Compare(a.First.Index, b.First.Index), cmp.Compare(b.Next.Index, a.Next.Index))
	})
	slices.SortStableFunc(p.GapEvents, func(a, b segment.Gap) int {
		return cmp.Or(cmp.Compare(a.EventIndex, b.EventIndex), cmp.Compare(a.EventCount, b.EventCount))
	})
	p.GapEvents = slices.Compact(p.GapEvents)
	p.ImpliedGaps = sortUnique(p.ImpliedGaps, func(gap segment.Gap) uint64 { return gap.EventIndex })
	p.Execs = sortUnique(p.Execs, func(exec segment.Exec) uint64 { return exec.EventIndex })
	p.Forks = sortUnique(p.Forks, func(fork segment.Fork) uint64 { return fork.EventIndex })
	p.Waits = sortUnique(p.Waits, func(wait segment.Wait) uint64 { return wait.EventIndex })
}

// sortUnique does not modify values.
func sortUnique[T any](values []T, getKey func(T) uint64) []T {
	isAscending := true
	for index := 1; index < len(values) && isAscending; index++ {
		isAscending = getKey(values[index-1]) < getKey(values[index])
	}
	if isAscending {
		return values
	}
	values = slices.Clone(values)
	slices.SortStableFunc(values, func(a, b T) int { return cmp.Compare(getKey(a), getKey(b)) })
	return slices.CompactFunc(values, func(a, b T) bool { return getKey(a) == getKey(b) })
}

// eventMerger covers the event indexes of one process, each once, with spans and gaps.
type eventMerger struct {
	process   *ProcessEntry
	position  position
	missing   event.Gap     // stands for events that no stream has
	gapEvents []segment.Gap // those that the position has not passed
}

// mergeEvents sets the spans, gaps and counts of process. A process without an end gets
// tailGap, unless an agent has recorded why the tail is missing.
func mergeEvents(process *ProcessEntry, scan *processScan, tailGap event.Gap, isUnverified bool) {
	merger := eventMerger{process: process, gapEvents: scan.GapEvents, missing: event.Gap{Kind: event.GapDataLoss, Detail: lostEventsDetail}}
	if isUnverified {
		merger.missing = event.Gap{Kind: event.GapUnverified, Detail: "no store that answered has these events"}
	}
	for _, candidate := range scan.Extents {
		if candidate.Next.Index > merger.position.Index {
			merger.addGapsUntil(candidate.First)
			merger.addSpan(candidate)
		}
	}
	for _, gap := range scan.GapEvents {
		merger.addGapsUntil(getGapEnd(gap))
	}
	last := len(process.Gaps) - 1
	hasTailGap := last >= 0 && process.Gaps[last].AccessCount == event.UnknownCount &&
		process.Gaps[last].EventIndex+process.Gaps[last].EventCount == merger.position.Index
	switch {
	case scan.End != nil && scan.EndIndex == merger.position.Index:
		process.WaitStatus = scan.End.WaitStatus
	case !hasTailGap:
		tailGap.EventIndex, tailGap.FirstAccess = merger.position.Index, merger.position.AccessCount+1
		tailGap.AccessCount = event.UnknownCount
		process.Gaps = append(process.Gaps, GapEntry{Gap: tailGap})
	}
	process.EventCount = merger.position.Index
	addImpliedGaps(process, scan.ImpliedGaps)
}

func (m *eventMerger) addSpan(source extent) {
	m.process.Spans = append(m.process.Spans, Span{Stream: source.StreamIndex, FirstIndex: m.position.Index, NextIndex: source.Next.Index})
	eventCount := source.Next.Index - m.position.Index
	m.process.AccessCount += min(m.advance(source.Next), eventCount)
}

// advance moves the position and returns the number of entries that it passed.
func (m *eventMerger) advance(target position) (accessCount uint64) {
	accessCount = max(target.AccessCount, m.position.AccessCount) - m.position.AccessCount
	m.position = position{target.Index, m.position.AccessCount + accessCount}
	return accessCount
}

// addGapsUntil covers the indexes before target, which no stream has. Where no stored gap
// event explains them, events that an agent saved have been lost.
func (m *eventMerger) addGapsUntil(target position) {
	for len(m.gapEvents) > 0 && m.gapEvents[0].EventIndex <= max(target.Index, m.position.Index) {
		stored := m.gapEvents[0]
		m.addDataLoss(getGapStart(stored))
		end := getGapEnd(stored)
		switch {
		case stored.EventCount == 0 && stored.EventIndex == m.position.Index:
			m.process.Gaps = append(m.process.Gaps, GapEntry{Gap: stored.Gap})
		case end.Index > target.Index:
			m.addGap(stored.Gap, target)
			return // another stream has the events from target on
		default:
			m.addGap(stored.Gap, end)
		}
		m.gapEvents = m.gapEvents[1:]
	}
	m.addDataLoss(target)
}

func (m *eventMerger) addDataLoss(end position) {
	m.addGap(m.missing, end)
}

// addGap covers the indexes before end with gap, whose extent it sets.
func (m *eventMerger) addGap(gap event.Gap, end position) {
	start := m.position
	if end.Index <= start.Index {
		return
	}
	gap.EventIndex, gap.FirstAccess = start.Index, start.AccessCount+1
	if accessCount := m.advance(end); gap.AccessCount != event.UnknownCount {
		gap.AccessCount = int64(accessCount)
	}
	m.process.Gaps = append(m.process.Gaps, GapEntry{Gap: gap, EventCount: end.Index - start.Index})
}

func addImpliedGaps(process *ProcessEntry, implied []segment.Gap) {
	for index, gap := range limitImpliedGaps(implied) {
		if index == maxImpliedGapCount {
			gap.Detail = fmt.Sprintf("%s; after the first %d, only dump lists such gaps", gap.Detail, maxImpliedGapCount)
		}
		process.Gaps = append(process.Gaps, GapEntry{Gap: gap.Gap})
	}
	slices.SortStableFunc(process.Gaps, func(a, b GapEntry) int { return cmp.Compare(a.EventIndex, b.EventIndex) })
}
