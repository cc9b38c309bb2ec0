package infer

import "slices"

// This file selects the next step of the search, and the step to undo at a dead end.

const (
	// At levelStrict a pipeline is split only after minRunSize operations, since shorter runs fit by
	// chance, and before one of the last maxCutCount mutations that fit.
	minRunSize, maxCutCount = 16, 6
)

// isMinimal reports whether no active unit must precede the given one.
func (o *Orderer) isMinimal(current *candidate) bool {
	s := &o.search
	if current.start <= s.deadline {
		return true
	}
	getNext := func(other *candidate) *Operation { return &o.group.operations[s.sequence[s.units[other.unit].next]] }
	s.work += len(s.active)
	return s.level == levelRelaxed && !slices.ContainsFunc(s.active, func(other candidate) bool {
		return other.end < current.start && (getNext(&other).End == NoEnd || isBefore(getNext(&other), getNext(current)))
	})
}

func (s *search) getRemainingCount(unitIndex int32) int32 {
	return s.units[unitIndex].end - s.units[unitIndex].next
}

// tryRun applies count operations of a unit, unless one does not fit or the run has been refuted.
func (o *Orderer) tryRun(unitIndex, count int32, mode applyMode) bool {
	if o.search.units[unitIndex].isRefuted && o.isRefuted(unitIndex, count) {
		return false
	}
	appliedCount := o.applyUnit(unitIndex, count, mode)
	if appliedCount == count {
		return true
	}
	o.undoOperations(appliedCount)
	return false
}

func (o *Orderer) takeRemainder(unitIndex int32, mode applyMode) bool {
	count := o.search.getRemainingCount(unitIndex)
	isTaken := o.tryRun(unitIndex, count, mode)
	if isTaken {
		o.commitRun(unitIndex, count)
	}
	return isTaken
}

// isDue reports whether a request takes effect just before its reply, which is the earliest. If it does
// not fit, only the units that it needs may precede it. Any other would be taken long before its own estimate.
// At levelRelaxed that is better than a forced step, since a unit that it needs may follow others of its process.
func (o *Orderer) isDue(current *candidate) bool {
	s := &o.search
	return s.level < levelRelaxed && current.end == s.deadline &&
		current.end-current.estimate <= (current.end-current.start)/4 &&
		!s.isInterleaved && s.isSingleRequest(o.group.operations, current.unit) &&
		!o.group.operations[s.getPending(current.unit)[0]].hasFlag(flagMayBeStale)
}

func (s *search) isSingleRequest(operations []Operation, unitIndex int32) bool {
	return isSameRequest(&operations[s.sequence[s.units[unitIndex].first]], &operations[s.sequence[s.units[unitIndex].end-1]])
}

// takeWholeUnit takes the unit with the earliest estimate that fits, or first the reads that it would invalidate.
func (o *Orderer) takeWholeUnit() bool {
	s := &o.search
	for _, isLate := range [...]bool{false, true} {
		for position := range s.active {
			current := s.active[position]
			count := s.getRemainingCount(current.unit)
			if current.start > s.deadline != isLate || !o.isMinimal(&current) || !o.tryRun(current.unit, count, modeExact) {
				if o.isDue(&current) {
					return false
				}
				continue
			}
			if current.region == regionOfMutation && len(s.active) > 1 && o.listInvalidatedReads(count) {
				o.undoOperations(count)
				hasTakenRead := false
				for _, read := range s.blocked {
					hasTakenRead = o.takeRemainder(read.unit, modeExact) || hasTakenRead
				}
				if hasTakenRead {
					return true
				}
				o.applyUnit(current.unit, count, modeExact)
			}
			o.commitRun(current.unit, count)
			return true
		}
		if s.level < levelRelaxed {
			break
		}
	}
	return false
}

// listInvalidatedReads sets search.blocked to the active reads that fit before the last count operations and not after them.
func (o *Orderer) listInvalidatedReads(count int32) bool {
	s, g := &o.search, &o.group
	s.mark++
	s.blocked = s.blocked[:0]
	hasOverlaps := false
	for offset := 1; offset <= int(count); offset++ {
		if index := s.order[len(s.order)-offset]; g.operations[index].IsMutation() {
			written := &g.regions[g.entries[index].region]
			written.mark, written.replacedState = s.mark, s.saved[len(s.saved)-offset].state
			for _, setIndex := range written.sets {
				if mutation := &g.operations[index]; mutation.IsOpaque() {
					g.regionSets[setIndex].mark, g.regionSets[setIndex].lastMutation, hasOverlaps = s.mark, mutation, true
				}
			}
		}
	}
	isInvalidated := func(index int32) bool {
		current, read := &g.regions[g.entries[index].region], &g.operations[index]
		if current.mark == s.mark {
			isExact := read.Observed == current.replacedState && read.Observed.isDefinite()
			return isExact && !current.state.isDefinite() ||
				matchDigests(current.replacedState, read.Observed) && !matchDigests(current.state, read.Observed)
		}
		// An undecoded request that may have changed the key follows the reads that saw no change.
		return hasOverlaps && read.Observed == current.state && read.Observed.isDefinite() &&
			slices.ContainsFunc(current.sets, func(setIndex int32) bool {
				cover := &g.regionSets[setIndex^1]
				return cover.mark == s.mark && (!cover.lastMutation.isSpeculative() || current.acceptsIndirect) &&
					Digest(cover.lastMutation.getOperand(operandSuggestedValue)) != read.Observed
			})
	}
	for position := range s.active {
		read := &s.active[position]
		if read.region == regionOfMutation || read.region >= 0 && !hasOverlaps && g.regions[read.region].mark != s.mark ||
			read.start > s.deadline {
			continue
		}
		if pending := &s.units[read.unit]; slices.ContainsFunc(s.sequence[pending.next:pending.end], isInvalidated) {
			s.blocked = append(s.blocked, *read)
		}
	}
	return len(s.blocked) > 0
}

// takeBlockedUnit is called when no active unit fits. It takes one whose mismatch has an
// excuse, or else the longest part of a pipeline. If it fails, the regions in conflict are marked.
func (o *Orderer) takeBlockedUnit() bool {
	s := &o.search
	earliest := s.active[slices.IndexFunc(s.active, func(other candidate) bool { return other.end == s.deadline })]
	if o.takeRemainder(earliest.unit, modeExcused) {
		return true
	}
	if s.blocked = append(s.blocked[:0], earliest); s.work < maxWork {
		o.markConflict(earliest)
	}
	var best run
	for _, current := range s.blocked {
		if !o.isMinimal(&current) {
			continue
		}
		if current.unit != earliest.unit && o.takeRemainder(current.unit, modeExcused) {
			return true
		}
		if s.getRemainingCount(current.unit) > max(best.count, 1) {
			if part := o.findPart(current.unit); part.count > best.count {
				best = part
			}
		}
	}
	if best.count > 0 {
		if best.count < minRunSize && !s.isSingleRequest(o.group.operations, best.unit) {
			s.shortRunCount++
		}
		o.applyUnit(best.unit, best.count, modeExcused)
		o.commitRun(best.unit, best.count)
	}
	return best.count > 0
}

// findPart returns the longest proper part of a unit that fits and has not been refuted, or a run of count 0.
// A part ends where the unit stops fitting, or before a mutation.
func (o *Orderer) findPart(unitIndex int32) run {
	s, operations := &o.search, o.group.operations
	pending := s.getPending(unitIndex)
	count, minCount, cutCount := o.applyUnit(unitIndex, int32(len(pending)), modeExcused), int32(1), len(pending)
	if o.undoOperations(count); s.level == levelStrict {
		minCount, cutCount = minRunSize, maxCutCount
	}
	s.work += 2 * int(count)
	for isCut := int(count) < len(pending); count >= minCount && cutCount >= 0; count-- {
		if isCut && (s.level == levelRelaxed || !isSameRequest(&operations[pending[count-1]], &operations[pending[count]])) {
			if !s.units[unitIndex].isRefuted || !o.isRefuted(unitIndex, count) {
				return run{unit: unitIndex, count: count}
			}
			isCut, cutCount = false, cutCount-1
		}
		isCut = isCut || operations[pending[count-1]].IsMutation()
	}
	return run{}
}

func (s *search) getPending(unitIndex int32) []int32 {
	return s.sequence[s.units[unitIndex].next:s.units[unitIndex].end]
}

// takeEarliestRequest takes the next request of the unit that ended first, whatever it observed.
func (o *Orderer) takeEarliestRequest() {
	s := &o.search
	earliest := s.active[slices.IndexFunc(s.active, func(other candidate) bool { return other.end == s.deadline })].unit
	pending := s.sequence[s.units[earliest].next:s.units[earliest].end]
	count := o.applyUnit(earliest, int32(len(pending)), modeExcused)
	o.undoOperations(count)
	for count = min(count+1, int32(len(pending))); int(count) < len(pending) &&
		isSameRequest(&o.group.operations[pending[count-1]], &o.group.operations[pending[count]]); {
		count++
	}
	o.applyUnit(earliest, count, modeForced)
	o.commitRun(earliest, count)
}
