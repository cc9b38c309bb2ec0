package infer

import (
	"slices"

	"reprise/internal/protocol"
)

// Bounds that keep the search linear in the number of operations.
const (
	// maxWindowSize is the number of unordered operations that one step examines.
	maxWindowSize = 512
	// maxBacktrackCount is the number of dead ends after which the search forces a step.
	maxBacktrackCount = 256
	// maxBacktrackDistance is the number of steps that backtracking may undo.
	maxBacktrackDistance = 1024
	// maxForcedShare is the number of operations per forced step below which a model is dropped.
	maxForcedShare = 100
)

// search finds a linearization of one key by depth-first search, as Wing and Gong do. Reads
// that match the state are taken without a choice, mutations are tried in order of their
// estimated effect, and a value is not replaced while an operation that must observe it remains.
type search struct {
	// links is a circular list of the unordered operations by Start. Its head is the last element.
	links   []link
	order   []int32
	choices []choice
	options []sortKey
	position
	// isFIFO requires each pop to return the oldest element, which is pushed[poppedCount].
	isFIFO bool
	pushed []Digest
}

type link struct {
	previous, next int32
	isOrdered      bool
}

// position is the state of the key after the operations in search.order.
type position struct {
	state Digest
	// owner is the mutation that installed state, or a negative source constant.
	owner int32
	// awaitedCount is the number of unordered operations whose source is owner.
	awaitedCount int32
	// pushedCount and poppedCount are the ends of a queue in search.pushed.
	pushedCount, poppedCount int32
}

// choice is a step at which another mutation can be tried.
type choice struct {
	position
	orderSize, nextOption int
}

// findLinearization returns the operations that are not excluded, in a plausible order of effect.
func (o *Orderer) findLinearization() []int32 {
	// A queue is first assumed to start empty and to be first in, first out. If that fails
	// often, only its length is modeled.
	o.search.isFIFO = o.history.isQueue
	if forcedCount := o.runSearch(); o.search.isFIFO && forcedCount*maxForcedShare > len(o.search.order) {
		o.search.isFIFO = false
		o.runSearch()
	}
	o.sortEqualValues()
	return o.search.order
}

// runSearch fills search.order. Where no order explains the values it takes the operation
// that ended first, and it returns the number of such steps.
func (o *Orderer) runSearch() (forcedCount int) {
	s := &o.search
	total := o.resetSearch()
	deepest, forcedUntil, backtrackCount, firstOption := 0, 0, 0, 0
	for len(s.order) < total {
		if len(s.order) > deepest {
			deepest, backtrackCount = len(s.order), 0
		}
		if read := o.findMatchingRead(); read >= 0 {
			o.takeOperation(read)
			continue
		}
		if o.listOptions(); firstOption < len(s.options) {
			if firstOption+1 < len(s.options) && len(s.order) >= forcedUntil {
				s.choices = append(s.choices, choice{s.position, len(s.order), firstOption + 1})
			}
			o.takeOperation(s.options[firstOption].index)
			firstOption = 0
			continue
		}
		last := len(s.choices) - 1
		if backtrackCount++; last >= 0 && backtrackCount <= maxBacktrackCount && deepest-s.choices[last].orderSize <= maxBacktrackDistance {
			firstOption = s.undoChoice()
			continue
		}
		forcedUntil, s.choices, forcedCount = deepest+1, s.choices[:0], forcedCount+1
		o.takeOperation(o.findEarliestEnd())
	}
	return forcedCount
}

func (o *Orderer) resetSearch() (operationCount int) {
	s, head := &o.search, int32(len(o.operations))
	s.order, s.choices = s.order[:0], s.choices[:0]
	s.links = slices.Grow(s.links[:0], int(head)+1)[:head+1]
	s.position = position{state: o.history.initial, owner: sourceInitial, awaitedCount: o.history.initialObserverCount}
	if o.history.isQueue && !s.isFIFO {
		s.state = digestUnknown
	}
	last := head
	for index := range head {
		if s.links[index] = (link{previous: last, isOrdered: true}); !o.history.entries[index].isExcluded {
			s.links[last].next, s.links[index].isOrdered, last = index, false, index
			operationCount++
		}
	}
	s.links[last].next, s.links[head].previous = head, last
	return operationCount
}

// scanWindow calls visit for the unordered operations that can be next as far as their
// Start shows, until visit returns false.
func (o *Orderer) scanWindow(visit func(index int32) bool) {
	links, head := o.search.links, int32(len(o.operations))
	earliestEnd := int64(NoEnd)
	for index, count := links[head].next, 0; index != head && count < maxWindowSize; index, count = links[index].next, count+1 {
		operation := &o.operations[index]
		if operation.Start > earliestEnd+o.slack || !visit(index) {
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

// findMatchingRead returns a read that can be next, or -1. Taking it never excludes a solution.
func (o *Orderer) findMatchingRead() int32 {
	found := int32(-1)
	o.scanWindow(func(index int32) bool {
		operation := &o.operations[index]
		if !operation.IsMutation() && o.history.entries[index].source != sourceUnknown && o.isApplicable(index) && o.isMinimal(index) &&
			(operation.Observed.isDefinite() && o.search.state.isDefinite() || o.history.entries[index].source != sourceAmbiguous || !o.hasEarlierOption(index)) {
			found = index
		}
		return found < 0
	})
	return found
}

// hasEarlierOption reports whether a read that says little about its position should wait
// for a mutation that was estimated earlier and whose result it also matches.
func (o *Orderer) hasEarlierOption(read int32) bool {
	o.listOptions()
	if len(o.search.options) == 0 {
		return false
	}
	first, operation := o.search.options[0], &o.operations[read]
	return first.time < operation.estimateEffect() && matchDigests(o.operations[first.index].Installed, operation.Observed)
}

// listOptions sets search.options to the operations that can change the state next.
func (o *Orderer) listOptions() {
	s := &o.search
	s.options = s.options[:0]
	o.scanWindow(func(index int32) bool {
		operation, source := &o.operations[index], o.history.entries[index].source
		isLastObserver := s.awaitedCount <= 0 || s.awaitedCount == 1 && source == s.owner
		if (operation.IsMutation() || source == sourceUnknown) && isLastObserver && o.isApplicable(index) && o.isMinimal(index) {
			s.options = append(s.options, sortKey{operation.estimateEffect(), index})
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
	o.scanWindow(func(index int32) bool {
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
	switch {
	case operation.Kind == protocol.KindPop:
		s.state, s.owner, s.poppedCount = getStateAfterPop(s.state), index, min(s.poppedCount+1, s.pushedCount)
	case operation.Kind == protocol.KindPush:
		s.pushed = append(s.pushed[:s.pushedCount], current.element)
		s.state, s.owner, s.pushedCount = operation.Installed, index, s.pushedCount+1
	case operation.IsMutation():
		s.position = position{operation.Installed, index, current.observerCount, s.pushedCount, s.pushedCount}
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

// undoChoice returns to the latest choice and returns the option to try there.
func (s *search) undoChoice() int {
	last := s.choices[len(s.choices)-1]
	s.choices = s.choices[:len(s.choices)-1]
	for _, index := range slices.Backward(s.order[last.orderSize:]) {
		restored := &s.links[index]
		s.links[restored.previous].next, s.links[restored.next].previous, restored.isOrdered = index, index, false
	}
	s.order, s.position = s.order[:last.orderSize], last.position
	return last.nextOption
}

// sortEqualValues moves each read past the following writes of the value that it observed,
// if they were estimated earlier. The search takes every read as early as it can.
func (o *Orderer) sortEqualValues() {
	order := o.search.order
	for position := 1; position < len(order); position++ {
		write := &o.operations[order[position]]
		if !write.IsMutation() || !write.Installed.isDefinite() {
			continue
		}
		for target := position; target > 0 && position-target < maxWindowSize; target-- {
			read := &o.operations[order[target-1]]
			if read.IsMutation() || read.Observed != write.Installed || o.history.entries[order[target-1]].source != sourceAmbiguous ||
				read.estimateEffect() <= write.estimateEffect() || isBefore(read, write) {
				break
			}
			order[target-1], order[target] = order[target], order[target-1]
		}
	}
}
