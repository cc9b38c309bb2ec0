package infer

import "reprise/internal/analysis/protocol"

// This file says which operations the search can take next, and what taking one does.

// window iterates over the unordered operations that can be next as far as their Start shows.
type window struct {
	index, count int32
	// earliestEnd is that of the operations before index.
	earliestEnd int64
}

func (o *Orderer) openWindow() window {
	return window{index: o.search.links[len(o.operations)].next, earliestEnd: NoEnd}
}

// isInWindow reports whether the iteration goes on. slack is the clock error to allow.
func (o *Orderer) isInWindow(current window, slack int64) bool {
	return uint(current.index) < uint(len(o.operations)) && current.count < maxWindowSize && o.operations[current.index].Start <= current.earliestEnd+slack
}

func (o *Orderer) advanceWindow(current window) window {
	return window{o.search.links[current.index].next, current.count + 1, min(current.earliestEnd, o.operations[current.index].End)}
}

// isMinimal reports whether no unordered operation must precede the current one.
func (o *Orderer) isMinimal(current window) bool {
	links, operation := o.search.links, &o.operations[current.index]
	if producer := o.history.entries[current.index].producer; producer >= 0 && !links[producer].isOrdered {
		return false
	}
	// If it overlaps every earlier operation, only one of its own process can precede it.
	first := links[len(o.operations)].next
	if operation.Start <= current.earliestEnd {
		for other := links[current.index].ownPrevious; other >= first; other = links[other].ownPrevious {
			if !links[other].isOrdered && isBefore(&o.operations[other], operation) {
				return false
			}
		}
		return true
	}
	for other := first; other != current.index; other = links[other].next {
		if isBefore(&o.operations[other], operation) {
			return false
		}
	}
	return true
}

// isApplicable reports whether the operation at index can have found the current state.
func (o *Orderer) isApplicable(index int32) bool {
	switch source := o.history.entries[index].source; source {
	case sourceUnknown:
		return true
	case sourceAmbiguous:
		if s := &o.search; s.isFIFO && o.operations[index].Kind == protocol.KindPop {
			return s.poppedCount < s.pushedCount && matchDigests(s.pushed[s.poppedCount], o.history.elements[index])
		}
		return matchDigests(o.search.state, o.operations[index].Observed)
	default:
		return source == o.search.owner
	}
}

// takeMatchingReads takes the reads of exactly the current state that can be next. That never excludes a solution.
func (o *Orderer) takeMatchingReads() {
	s, entries := &o.search, o.history.entries
	for current := o.openWindow(); o.isInWindow(current, 0); {
		operation, source, state := &o.operations[current.index], entries[current.index].source, s.state
		isExact := source == s.owner && source != sourceUnknown || source == sourceAmbiguous && operation.Observed == state && state.isDefinite()
		if !isExact || operation.IsMutation() || !o.isMinimal(current) {
			current = o.advanceWindow(current)
			continue
		}
		o.takeOperation(current.index)
		if current.index = s.links[current.index].next; s.state != state {
			current = o.openWindow()
		}
	}
}

// Penalties that are added to the estimated effect of an option, so that it is tried after the others.
const (
	// latePenalty is for an option that needs the clock error.
	latePenalty = NoEnd / 2
	// deadEndPenalty is for a mutation that has an observer which starts after another unordered
	// mutation, or an observer of that, has ended. It is still tried, since a history may have no valid order.
	deadEndPenalty = NoEnd
)

// listOptions sets search.options to the mutations and inexact reads that can be next, in no order.
func (o *Orderer) listOptions() {
	s := &o.search
	options := s.options[:0]
	var slack int64
	if s.relaxedSize > 0 {
		slack = o.slack
	}
	// A mutation and its observers are contiguous. These are the two earliest ends of such runs.
	firstRun, firstEnd, secondEnd := int32(-1), int64(NoEnd), int64(NoEnd)
	for current := o.openWindow(); o.isInWindow(current, slack); current = o.advanceWindow(current) {
		operation, analysis := &o.operations[current.index], &o.history.entries[current.index]
		changesState := operation.IsMutation() || analysis.source == sourceUnknown
		if changesState && !s.links[analysis.earliestEnd].isOrdered {
			end := o.operations[analysis.earliestEnd].End
			if secondEnd = min(secondEnd, max(end, firstEnd)); end < firstEnd {
				firstRun, firstEnd = current.index, end
			}
		}
		isLastObserver := s.awaitedCount <= 0 || s.awaitedCount == 1 && analysis.source == s.owner
		if (isLastObserver || !changesState) && o.isApplicable(current.index) && o.isMinimal(current) {
			option := sortKey{operation.estimateEffect(), current.index}
			if operation.Start > current.earliestEnd {
				option.time += latePenalty
			}
			options = append(options, option)
		}
	}
	s.options = options
	for position := 0; position < len(options) && len(options) > 1; position++ {
		analysis, otherEnd := &o.history.entries[options[position].index], firstEnd
		if options[position].index == firstRun {
			otherEnd = secondEnd
		}
		if analysis.observerCount > 0 && o.operations[analysis.latestStart].Start > otherEnd+slack {
			options[position].time += deadEndPenalty
		}
	}
}

// selectOption returns the option with the given rank by estimated effect.
func (o *Orderer) selectOption(rank int) int32 {
	options := o.search.options
	if rank > 0 {
		sortByTime(options, o.operations)
		return options[rank].index
	}
	first := options[0]
	for _, option := range options[1:] {
		if isKeyLess(option, first, o.operations) {
			first = option
		}
	}
	return first.index
}

// findEarliestEnd returns the operation that ended first, or one that must precede it.
func (o *Orderer) findEarliestEnd() int32 {
	earliest := o.openWindow().index
	for current := o.openWindow(); o.isInWindow(current, o.slack); current = o.advanceWindow(current) {
		if o.operations[current.index].End < o.operations[earliest].End && o.isMinimal(current) {
			earliest = current.index
		}
	}
	return earliest
}

func (o *Orderer) takeOperation(index int32) {
	s, operation, current := &o.search, &o.operations[index], &o.history.entries[index]
	taken := &s.links[index]
	s.links[taken.previous].next, s.links[taken.next].previous, taken.isOrdered = taken.next, taken.previous, true
	s.order = append(s.order, index)
	s.orderedHash += mixBits(uint64(index) + 1)
	switch {
	case operation.Kind == protocol.KindPop:
		s.state, s.owner, s.poppedCount = getStateAfterPop(s.state), index, min(s.poppedCount+1, s.pushedCount)
	case operation.Kind == protocol.KindPush:
		s.orderedHash += mixBits(uint64(o.history.elements[index]) + uint64(s.pushedCount))
		s.pushed = append(s.pushed[:s.pushedCount], o.history.elements[index])
		s.state, s.owner, s.pushedCount = operation.Installed, index, s.pushedCount+1
	case operation.IsMutation():
		s.position = position{operation.Installed, index, current.observerCount, s.pushedCount, s.pushedCount, s.orderedHash}
	case current.source == sourceUnknown:
		s.state, s.owner, s.awaitedCount = operation.Observed, sourceUnknown, 0
	default:
		if current.source == s.owner {
			s.awaitedCount--
		}
		if !s.state.isDefinite() && operation.Observed != digestUnknown {
			s.state = operation.Observed
		}
	}
}
