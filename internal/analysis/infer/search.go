package infer

import (
	"math"
	"slices"

	"reprise/internal/base/spill"
)

// Bounds that keep the search linear in the number of operations.
const (
	// maxWindowSize is the number of unordered operations that one step examines.
	maxWindowSize = 512
	// The search forces a step after maxBacktrackCount dead ends. Each new step restores backtracksPerStep.
	backtracksPerStep = 32
	maxBacktrackCount = 4096
	// maxBacktrackDistance is the number of steps that backtracking may undo.
	maxBacktrackDistance = 1024
	// These replace the two bounds while the search ignores the clock error. They leave the rest
	// of the backtracks to the search that uses it.
	maxStrictDistance, maxStrictCount = 64, maxBacktrackCount / 2
	// maxForcedShare is the number of operations per forced step below which a model is dropped.
	maxForcedShare = 100
)

// search finds a linearization of one key by depth-first search, as Wing and Gong do. Reads
// that match the state are taken without a choice, mutations are tried in order of their
// estimated effect, and a value is not replaced while an operation that must observe it remains.
//
// Linearizations of separate keys compose without a cycle only if all respect one interval order.
// Times with an error bound are not one, so the search is strict: it takes the common clock as
// exact, and uses the clock error only to pass a position that it cannot pass otherwise.
type search struct {
	// links is a circular list of the unordered operations by Start. Its head is the last element.
	links   []link
	order   []int32
	choices []choice
	options []sortKey
	position
	// relaxedSize is the size of order up to which the search may use the clock error, or 0 if it is strict.
	relaxedSize int
	// isFIFO requires each pop to return the oldest element, which is pushed[poppedCount].
	isFIFO bool
	pushed []Digest
	// refuted holds the hashes of positions from which every option failed, as in Lowe's algorithm.
	refuted map[uint64]struct{}
	// deepest is the longest order so far. If hasDiverged, order equals it only up to divergence.
	deepest     []int32
	divergence  choice
	hasDiverged bool

	linkBuffer                 spill.Buffer[link]
	orderBuffer, deepestBuffer spill.Buffer[int32]
}

type link struct {
	previous, next int32
	// ownPrevious is the previous operation of the process, or -1 if all had ended at the Start of this one.
	ownPrevious int32
	isOrdered   bool
}

func (s *search) freeBuffers() {
	spill.FreeBuffers(&s.linkBuffer, &s.orderBuffer, &s.deepestBuffer)
	*s = search{}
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
	// orderedHash identifies the set of ordered operations, and the order of a queue's elements.
	orderedHash uint64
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
	backtrackCount, firstOption := 0, 0
	for len(s.order) < total {
		if firstOption == 0 {
			if o.takeMatchingReads(); len(s.order) == total {
				break
			}
		}
		if len(s.order) >= s.relaxedSize {
			s.relaxedSize = 0
		}
		canRelax := o.slack > 0 && s.relaxedSize == 0
		if o.listOptions(); firstOption < len(s.options) && (len(s.options) == 1 || !s.isRefuted()) {
			if len(s.options) > 1 || canRelax {
				s.addChoice(firstOption + 1)
			}
			o.takeOperation(o.selectOption(firstOption))
			firstOption = 0
			continue
		}
		if firstOption > 0 {
			s.refutePosition()
		}
		if progress := len(s.order) - len(s.deepest); progress > 0 {
			backtrackCount = max(backtrackCount-progress*backtracksPerStep, 0)
			s.saveDeepest()
		}
		maxDistance, maxCount := maxBacktrackDistance, maxBacktrackCount
		if canRelax {
			maxDistance, maxCount = maxStrictDistance, maxStrictCount
		}
		if last := len(s.choices) - 1; last >= 0 && backtrackCount < maxCount && len(s.deepest)-s.choices[last].orderSize <= maxDistance {
			s.undoSteps(s.choices[last])
			firstOption, backtrackCount, s.choices = s.choices[last].nextOption, backtrackCount+1, s.choices[:last]
			continue
		}
		if canRelax {
			s.relaxClock()
			firstOption = 0
			continue
		}
		o.restoreDeepest()
		o.takeOperation(o.findEarliestEnd())
		s.choices, forcedCount, firstOption = s.choices[:0], forcedCount+1, 0
	}
	return forcedCount
}

// addChoice forgets the choices to which no backtracking can return.
func (s *search) addChoice(nextOption int) {
	if len(s.choices) > 4*maxBacktrackDistance {
		s.choices = append(s.choices[:0], s.choices[len(s.choices)-2*maxBacktrackDistance:]...)
	}
	s.choices = append(s.choices, choice{s.position, len(s.order), nextOption})
}

// relaxClock returns to the earliest choice that the strict search tried again, and allows
// the clock error until the order is longer than the deepest.
func (s *search) relaxClock() {
	if s.hasDiverged {
		s.undoSteps(s.divergence)
	}
	for len(s.choices) > 0 && s.choices[len(s.choices)-1].orderSize >= len(s.order) {
		s.choices = s.choices[:len(s.choices)-1]
	}
	s.relaxedSize, s.refuted = len(s.deepest)+1, nil
}

// saveDeepest makes the current order the longest that has been found.
func (s *search) saveDeepest() {
	commonSize := len(s.deepest)
	if s.hasDiverged {
		commonSize = s.divergence.orderSize
	}
	s.deepest, s.hasDiverged = append(s.deepest[:commonSize], s.order[commonSize:]...), false
}

func (o *Orderer) restoreDeepest() {
	if s := &o.search; s.hasDiverged {
		s.undoSteps(s.divergence)
		for _, index := range s.deepest[len(s.order):] {
			o.takeOperation(index)
		}
		s.hasDiverged = false
	}
}

func (o *Orderer) resetSearch() (operationCount int) {
	s, head := &o.search, int32(len(o.operations))
	s.choices, s.refuted, s.hasDiverged, s.relaxedSize = s.choices[:0], nil, false, 0
	s.links, s.order, s.deepest = s.linkBuffer.Resize(int(head)+1), s.orderBuffer.Resize(int(head))[:0], s.deepestBuffer.Resize(int(head))[:0]
	s.position = position{state: o.history.initial, owner: sourceInitial, awaitedCount: o.history.initialObserverCount}
	if o.history.isQueue && !s.isFIFO {
		s.state = digestUnknown
	}
	last := head
	o.startPass()
	for index := range head {
		if s.links[index] = (link{previous: last, ownPrevious: -1, isOrdered: true}); o.history.entries[index].isExcluded {
			continue
		}
		operation, state := &o.operations[index], &o.processes[o.operations[index].Process]
		if state.visitEpoch != o.epoch {
			state.visitEpoch, state.latestEnd = o.epoch, math.MinInt64
		}
		if state.latestEnd >= operation.Start {
			s.links[index].ownPrevious = state.lastVisited
		}
		state.lastVisited, state.latestEnd = index, max(state.latestEnd, operation.End)
		s.links[last].next, s.links[index].isOrdered, last = index, false, index
		operationCount++
	}
	s.links[last].next, s.links[head].previous = head, last
	return operationCount
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// hashPosition leaves out the owner, which matters only while an operation must observe it.
func (s *search) hashPosition() uint64 {
	return s.orderedHash + mixBits(uint64(s.state)+uint64(max(s.awaitedCount, 0)))
}

func (s *search) isRefuted() bool {
	_, isRefuted := s.refuted[s.hashPosition()]
	return isRefuted
}

func (s *search) refutePosition() {
	if s.refuted == nil || len(s.refuted) > 2*maxBacktrackCount {
		s.refuted = map[uint64]struct{}{}
	}
	s.refuted[s.hashPosition()] = struct{}{}
}

// undoSteps returns to a choice.
func (s *search) undoSteps(target choice) {
	for _, index := range slices.Backward(s.order[target.orderSize:]) {
		restored := &s.links[index]
		s.links[restored.previous].next, s.links[restored.next].previous, restored.isOrdered = index, index, false
	}
	s.order, s.position = s.order[:target.orderSize], target.position
	if !s.hasDiverged || target.orderSize < s.divergence.orderSize {
		s.divergence, s.hasDiverged = target, true
	}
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
