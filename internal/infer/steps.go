package infer

import "reprise/internal/protocol"

// This file says which operations the search can take next, and what taking one does.

// scanWindow calls visit for the unordered operations that can be next as far as their
// Start shows, until visit returns false. slack is the clock error to allow. isLate means that
// the operation starts after another ends on the common clock, though within that error.
func (o *Orderer) scanWindow(slack int64, visit func(index int32, isLate bool) bool) {
	links, head := o.search.links, int32(len(o.operations))
	earliestEnd := int64(NoEnd)
	for index, count := links[head].next, 0; index != head && count < maxWindowSize; index, count = links[index].next, count+1 {
		operation := &o.operations[index]
		if operation.Start > earliestEnd+slack || !visit(index, operation.Start > earliestEnd) {
			return
		}
		earliestEnd = min(earliestEnd, operation.End)
	}
}

// isMinimal reports whether no unordered operation must precede the one at index.
func (o *Orderer) isMinimal(index int32) bool {
	links, head := o.search.links, int32(len(o.operations))
	if producer := o.history.entries[index].producer; producer >= 0 && !links[producer].isOrdered {
		return false
	}
	for other := links[head].next; other != index; other = links[other].next {
		if isBefore(&o.operations[other], &o.operations[index]) {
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
			return s.poppedCount < s.pushedCount && matchDigests(s.pushed[s.poppedCount], o.history.entries[index].element)
		}
		return matchDigests(o.search.state, o.operations[index].Observed)
	default:
		return source == o.search.owner
	}
}

// findMatchingRead returns a read of exactly the current state that can be next, or -1.
// Taking it never excludes a solution.
func (o *Orderer) findMatchingRead() int32 {
	found := int32(-1)
	o.scanWindow(0, func(index int32, _ bool) bool {
		operation, source := &o.operations[index], o.history.entries[index].source
		isExact := source == sourceAmbiguous && operation.Observed == o.search.state && o.search.state.isDefinite() ||
			source != sourceAmbiguous && source != sourceUnknown && source == o.search.owner
		if isExact && !operation.IsMutation() && o.isMinimal(index) {
			found = index
		}
		return found < 0
	})
	return found
}

// listOptions sets search.options to the mutations and inexact reads that can be next.
func (o *Orderer) listOptions() {
	s := &o.search
	s.options = s.options[:0]
	var slack int64
	if s.relaxedSize > 0 {
		slack = o.slack
	}
	o.scanWindow(slack, func(index int32, isLate bool) bool {
		operation, source := &o.operations[index], o.history.entries[index].source
		changesState := operation.IsMutation() || source == sourceUnknown
		isLastObserver := s.awaitedCount <= 0 || s.awaitedCount == 1 && source == s.owner
		if (isLastObserver || !changesState) && o.isApplicable(index) && o.isMinimal(index) {
			option := sortKey{operation.estimateEffect(), index}
			if isLate { // it is tried after all the options of the strict search
				option.time += NoEnd
			}
			s.options = append(s.options, option)
		}
		return true
	})
	if len(s.options) > 1 {
		o.sortByTime(s.options)
	}
}

// findEarliestEnd returns the operation that ended first, or one that must precede it.
func (o *Orderer) findEarliestEnd() int32 {
	earliest := o.search.links[len(o.operations)].next
	o.scanWindow(o.slack, func(index int32, _ bool) bool {
		if o.operations[index].End < o.operations[earliest].End && o.isMinimal(index) {
			earliest = index
		}
		return true
	})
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
		s.orderedHash += mixBits(uint64(current.element) + uint64(s.pushedCount))
		s.pushed = append(s.pushed[:s.pushedCount], current.element)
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
