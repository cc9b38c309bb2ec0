package infer

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// This file says what taking one operation does to the state of its region.

// register is the state of a region after the operations in search.order.
type register struct {
	// previous is the state that owner replaced.
	state, previous Digest
	// hash identifies the set of taken operations, and the order of a queue's elements.
	hash uint64
	// owner is the mutation that installed state, or a negative source constant.
	owner int32
	// awaitedCount is the number of operations that are not taken and whose source is owner.
	awaitedCount int32
	// pushedCount and poppedCount are the ends of a queue in progress.pushed.
	pushedCount, poppedCount int32
	// orderSize is the size of the order when state was installed or last observed.
	orderSize int32
	// firstPending is a position in progress.runEnds before which every mutation is taken.
	firstPending int32
	// isObserved is true once a read has found state.
	isObserved bool
	// isForced is true once a step has replaced a value that was still awaited.
	isForced bool
}

// progress is the part of a region that the search maintains.
type progress struct {
	register
	pushed []Digest
	// runEnds lists the mutations by the earliest End among each and its observers. It is empty if none has any.
	runEnds []sortKey
	// mark is a search.mark. replacedState is the state before the step that set it.
	mark          uint32
	replacedState Digest
	// needed is the state that the operations which the marked region blocks must find. It is unknown if they need a read.
	needed Digest
	// initialValue and unknownValue are like entry.installedValue, for the initial state and for the writes of unknown values.
	initialValue, unknownValue int32
}

// setProgress is the part of a set that the search maintains.
type setProgress struct {
	// taken holds the positions in the order of the set's mutations, by the constants below.
	taken [3][]int32
	hash  uint64
	mark  uint32
	// lastMutation is that of the step which set mark.
	lastMutation *Operation
}

const (
	takenCertain = iota
	takenUncertain
	takenSpeculative
)

// applyMode says how closely an operation must fit the state.
type applyMode uint8

const (
	modeExact applyMode = iota
	// modeExcused accepts a stale read, and a value that something other than a write of the region produced.
	modeExcused
	modeForced
)

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (o *Orderer) resetRegisters() {
	g := &o.group
	for index := range g.regionSets {
		g.regionSets[index].setProgress = setProgress{}
	}
	runEnds := o.search.runEndBuffer.Resize(len(g.operations))[:0]
	for index := range g.regions {
		current := &g.regions[index]
		current.progress = progress{register: register{state: current.initial, owner: sourceInitial,
			awaitedCount: current.initialObserverCount}}
		if current.isQueue && !o.search.isFIFO {
			current.state = digestUnknown
		}
		operations, entries, hasObservers := g.getOperations(current), g.entries[current.start:current.end], false
		for position := range int32(len(entries)) {
			if analysis := &entries[position]; operations[position].IsMutation() && !analysis.isExcluded {
				runEnds, hasObservers = append(runEnds, sortKey{operations[analysis.earliestEnd].End, position}), hasObservers ||
					analysis.observerCount > 0
			}
		}
		if hasObservers {
			sortNearlySorted(runEnds, operations)
			current.runEnds, runEnds = runEnds, runEnds[len(runEnds):]
		}
		runEnds = runEnds[:0]
	}
	o.indexValues()
}

// applyUnit takes up to count further operations of a unit, and returns how many fit.
func (o *Orderer) applyUnit(unitIndex, count int32, mode applyMode) int32 {
	for offset, index := range o.search.sequence[o.search.units[unitIndex].next:][:count] {
		if !o.applyOperation(index, mode) {
			return int32(offset)
		}
	}
	return count
}

// applyOperation takes the operation at index if it can have found the current state.
func (o *Orderer) applyOperation(index int32, mode applyMode) bool {
	s, g := &o.search, &o.group
	operation, analysis := &g.operations[index], &g.entries[index]
	current := &g.regions[analysis.region]
	if analysis.producer >= 0 && !g.entries[current.start+analysis.producer].isTaken && mode != modeForced {
		return false
	}
	// The register keeps this even if the operation does not fit, since it depends only on the earlier steps.
	for operation.IsMutation() && int(current.firstPending) < len(current.runEnds) &&
		g.entries[current.start+current.runEnds[current.firstPending].index].isTaken {
		current.firstPending++
	}
	next := current.register
	if len(current.writtenSets) > 0 {
		o.applyOverlaps(current, operation, &next)
	}
	// A read that the times allow to be current is taken for stale only by a forced step, once no other order of the
	// guesses explains it, or if the search cannot afford to try those.
	mayLag := s.work >= maxWork
	isMatch, isReplaced := o.matchState(current, &next, operation, analysis), operation.IsMutation()
	switch {
	case isMatch:
	case analysis.source == sourceUnknown && (mode != modeExact || !next.isObserved && !analysis.hasOtherFootprint() ||
		o.hasTakenOverlap(current, operation, &next, mode)),
		analysis.hasOtherFootprint() && mode != modeExact && o.hasTakenOverlap(current, operation, &next, mode):
		isReplaced = true
	case mode != modeExact && analysis.source == sourceAmbiguous && next.orderSize == 0 && !current.isInitialObserved && !current.isQueue &&
		(s.level >= levelInitial || s.hasLongUnits): // it shows the initial value
		isMatch = true
	case mode == modeExact || mode == modeExcused && (!mayLag || !operation.hasFlag(flagMayBeStale)):
		return false
	}
	isLastObserver := next.awaitedCount <= 0 || next.awaitedCount == 1 && analysis.source == next.owner
	if isReplaced && mode != modeForced && (mode == modeExact || !mayLag || !current.mayBeStale) {
		if !isLastObserver || analysis.observerCount > 0 && o.isDeadEnd(current, &next, index-current.start) ||
			len(s.values) > 0 && o.isValueNeeded(current, &next, index) {
			return false
		}
	}
	next.isForced = next.isForced || isReplaced && !isLastObserver
	s.saved, s.order, analysis.isTaken = append(s.saved, current.register), append(s.order, index), true
	if next.hash += mixBits(uint64(index) + 1); isMatch || isReplaced {
		o.updateState(current, &next, index, isReplaced)
	}
	current.register = next
	for _, setIndex := range current.getSets(operation) {
		own := &g.regionSets[setIndex]
		if own.hash += mixBits(uint64(index) + 1); operation.changesValue() && !own.isPassive {
			taken := &own.taken[own.classifyMutation(operation)]
			*taken = append(*taken, int32(len(s.order)-1))
		}
	}
	return true
}

func (s *regionSet) classifyMutation(mutation *Operation) int {
	switch {
	case mutation.isSpeculative():
		return takenSpeculative
	case s.isCertain && !mutation.hasFlag(flagUncertain):
		return takenCertain
	default:
		return takenUncertain
	}
}

func (o *Orderer) matchState(current *region, state *register, operation *Operation, analysis *entry) bool {
	switch {
	case analysis.source >= 0 || analysis.source == sourceInitial:
		// After a forced step has replaced a value, waiting for it is useless.
		isLost := state.isForced && (analysis.source == sourceInitial || o.group.entries[current.start+analysis.source].isTaken)
		return analysis.source == state.owner || isLost
	case analysis.source == sourceIgnored:
		return true
	case o.search.isFIFO && operation.Kind == protocol.KindPop:
		return state.poppedCount < state.pushedCount &&
			matchDigests(current.pushed[state.poppedCount], Digest(operation.getOperand(operandElement)))
	case !state.state.isDefinite() && state.owner >= 0 && operation.Observed == state.previous && operation.Observed.isContent() &&
		o.search.level < levelInitial:
		// A write of unknown content is unlikely to have repeated the value.
		return o.group.operations[current.start+state.owner].hasFlag(flagUncertain)
	default:
		return matchDigests(state.state, operation.Observed)
	}
}

func (o *Orderer) updateState(current *region, next *register, index int32, isReplaced bool) {
	operation, analysis, own := &o.group.operations[index], &o.group.entries[index], index-current.start
	switch {
	case analysis.source == sourceIgnored:
		return
	case operation.Kind == protocol.KindPop:
		next.state, next.owner, next.poppedCount = getStateAfterPop(next.state), own, current.countPopped(next, operation)
	case operation.Kind == protocol.KindPush:
		next.hash += mixBits(uint64(operation.getOperand(operandElement)) + uint64(next.pushedCount))
		current.pushed = append(current.pushed[:next.pushedCount], Digest(operation.getOperand(operandElement)))
		state := operation.Installed
		if state == digestExists && o.search.isFIFO { // as for the pushes of earlier periods, which so carry the length over
			state = getStateAfterPush(next.state)
		}
		next.state, next.owner, next.pushedCount = state, own, next.pushedCount+1
	case operation.IsMutation():
		next.previous = next.state
		next.state, next.owner, next.awaitedCount, next.isObserved = operation.Installed, own, analysis.observerCount, false
		if operation.Installed.isDefinite() { // another, such as a trim or an expiry, mostly leaves the elements of a queue
			next.poppedCount = next.pushedCount
		}
	case isReplaced:
		next.state, next.owner, next.awaitedCount, next.isObserved = operation.Observed, sourceUnknown, 0, true
	default:
		if analysis.source == next.owner {
			next.awaitedCount--
		}
		if !operation.Observed.isDefinite() || analysis.source >= 0 && analysis.source != next.owner {
			return
		}
		next.state, next.isObserved = operation.Observed, true
	}
	next.orderSize = int32(len(o.search.order))
}

// countPopped returns register.poppedCount after a pop. One that was forced does not shift the later ones: it passes
// the elements whose pops are missing, and takes none if its push is.
func (p *progress) countPopped(state *register, pop *Operation) int32 {
	queued := p.pushed[state.poppedCount:min(state.pushedCount, state.poppedCount+maxNeighborCount)]
	return state.poppedCount + 1 + int32(slices.IndexFunc(queued, func(element Digest) bool {
		return matchDigests(element, Digest(pop.getOperand(operandElement)))
	}))
}

// isDeadEnd reports whether an observer of a mutation starts after another pending mutation, or an
// observer of that, has ended. A mutation and its observers are contiguous in any linearization.
func (o *Orderer) isDeadEnd(current *region, state *register, mutation int32) bool {
	operations, entries := o.group.getOperations(current), o.group.entries[current.start:current.end]
	latest := &operations[entries[mutation].latestStart]
	for _, other := range current.runEnds[state.firstPending:] {
		if other.time >= latest.Start {
			break
		}
		if other.index != mutation && !entries[other.index].isTaken {
			return o.search.level < levelRelaxed || isBefore(&operations[entries[other.index].earliestEnd], latest)
		}
	}
	return false
}

// applyOverlaps updates the state of a region for the certain mutations of overlapping ones since it was set.
func (o *Orderer) applyOverlaps(current *region, observer *Operation, state *register) {
	g := &o.group
	for _, setIndex := range current.writtenSets {
		if taken := g.regionSets[setIndex^1].taken[takenCertain]; len(taken) > 0 && taken[len(taken)-1] >= state.orderSize {
			state.orderSize = taken[len(taken)-1] + 1
			mutation := &g.operations[o.search.order[state.orderSize-1]]
			value := g.getOverlapValue(setIndex^1, mutation, observer)
			// A request that states the value of a region has no other effect on it.
			if state.owner < 0 || !isSameRequest(mutation, &g.operations[current.start+state.owner]) || !matchDigests(value, state.state) {
				state.state, state.owner, state.awaitedCount, state.poppedCount, state.isObserved = value, sourceUnknown, 0,
					state.pushedCount, false
			}
		}
	}
}

// hasTakenOverlap reports whether an uncertain mutation of an overlapping region, since the state was set, may have produced what observer found.
func (o *Orderer) hasTakenOverlap(current *region, observer *Operation, state *register, mode applyMode) bool {
	g := &o.group
	for _, setIndex := range current.writtenSets {
		for kind, taken := range g.regionSets[setIndex^1].taken {
			for count, position := range slices.Backward(taken) {
				if position < state.orderSize || kind == takenSpeculative && !current.acceptsIndirect {
					break
				}
				mutation := &g.operations[o.search.order[position]]
				value := g.getOverlapValue(setIndex^1, mutation, observer)
				if mode == modeExact && mutation.hasFlag(flagOpaque) {
					value = Digest(mutation.getOperand(operandSuggestedValue))
				}
				if len(taken)-count > maxScanCount || matchDigests(value, observer.Observed) {
					return true
				}
			}
		}
	}
	return false
}

// undoOperations removes the last count operations from the order.
func (o *Orderer) undoOperations(count int32) {
	s, g := &o.search, &o.group
	for range count {
		index := s.order[len(s.order)-1]
		operation, current := &g.operations[index], &g.regions[g.entries[index].region]
		current.register, g.entries[index].isTaken = s.saved[len(s.saved)-1], false
		s.order, s.saved = s.order[:len(s.order)-1], s.saved[:len(s.saved)-1]
		if len(s.values) > 0 {
			o.restoreValues(index)
		}
		for _, setIndex := range current.getSets(operation) {
			own := &g.regionSets[setIndex]
			if own.hash -= mixBits(uint64(index) + 1); operation.changesValue() && !own.isPassive {
				taken := &own.taken[own.classifyMutation(operation)]
				*taken = (*taken)[:len(*taken)-1]
			}
		}
	}
}
