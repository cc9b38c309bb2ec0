package infer

import "slices"

// This file selects the next step of the search, and the step to undo at a dead end.

const (
	// A pipeline may be split before each of the last maxCutCount mutations that fit.
	maxCutCount = 6
	// Unless the search is relaxed, it splits a pipeline only after at least one in minRunDivisor of
	// its requests, or minRunSize of them. Shorter runs fit by chance.
	minRunDivisor, minRunSize = 8, 16
)

// isMinimal reports whether no active unit must precede the given one.
func (o *Orderer) isMinimal(current *candidate) bool {
	s := &o.search
	if current.start <= s.deadline {
		return true
	}
	getNext := func(other *candidate) *Operation { return &o.group.operations[s.sequence[s.units[other.unit].next]] }
	s.work += len(s.active)
	return s.relaxedSize > 0 && !slices.ContainsFunc(s.active, func(other candidate) bool {
		return other.end < current.start && (getNext(&other).End == NoEnd || isBefore(getNext(&other), getNext(current)))
	})
}

func (s *search) getRemainingCount(unitIndex int32) int32 {
	return s.units[unitIndex].end - s.units[unitIndex].next
}

// tryRun applies count operations of a unit, unless one does not fit or the run has been refuted.
func (o *Orderer) tryRun(unitIndex, count int32, mode applyMode) bool {
	s := &o.search
	appliedCount := o.applyUnit(unitIndex, count, mode)
	if appliedCount == count && (!s.units[unitIndex].isRefuted || !o.isRefuted(count)) {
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

// hashRun identifies the operations order[start:end] and the state in which they found their regions.
func (o *Orderer) hashRun(start, end int) (hash uint64) {
	s := &o.search
	for position := start; position < end; position++ {
		found := &s.saved[position-len(s.order)+len(s.saved)]
		hash += mixBits(uint64(s.order[position]) + mixBits(found.hash+found.coverHash+uint64(found.state)+uint64(max(found.awaitedCount, 0))))
	}
	return hash
}

// isRefuted tests the run of the last count operations.
func (o *Orderer) isRefuted(count int32) bool {
	_, isRefuted := o.search.refuted[o.hashRun(len(o.search.order)-int(count), len(o.search.order))]
	return isRefuted
}

// takeWholeUnit takes the unit with the earliest estimate that fits, or first the reads that it would invalidate.
func (o *Orderer) takeWholeUnit() bool {
	s := &o.search
	for _, isLate := range [...]bool{false, true} {
		for position := range s.active {
			current := s.active[position]
			count := s.getRemainingCount(current.unit)
			if current.start > s.deadline != isLate || !o.isMinimal(&current) || !o.tryRun(current.unit, count, modeExact) {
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
		if s.relaxedSize == 0 {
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
	for offset := 1; offset <= int(count); offset++ {
		if index := s.order[len(s.order)-offset]; g.operations[index].IsMutation() {
			written := &g.regions[g.entries[index].region]
			written.mark, written.replacedState = s.mark, s.saved[len(s.saved)-offset].state
		}
	}
	isInvalidated := func(index int32) bool {
		written, observed := &g.regions[g.entries[index].region], g.operations[index].Observed
		return written.mark == s.mark && matchDigests(written.replacedState, observed) && !matchDigests(written.state, observed) ||
			written.mark == s.mark && observed == written.replacedState && observed.isDefinite() && !written.state.isDefinite()
	}
	for position := range s.active {
		read := &s.active[position]
		if read.region == regionOfMutation || read.region >= 0 && g.regions[read.region].mark != s.mark || read.start > s.deadline {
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
	o.markConflict(earliest)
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
		o.applyUnit(best.unit, best.count, modeExcused)
		o.commitRun(best.unit, best.count)
	}
	return best.count > 0
}

// findPart returns the longest proper part of a unit that fits and has not been refuted, or a run of count 0.
func (o *Orderer) findPart(unitIndex int32) run {
	s, operations := &o.search, o.group.operations
	remainingCount, pending := s.getRemainingCount(unitIndex), s.sequence[s.units[unitIndex].next:s.units[unitIndex].end]
	count, minCount := o.applyUnit(unitIndex, remainingCount, modeExcused), max(min(remainingCount/minRunDivisor, minRunSize), 1)
	if s.relaxedSize > 0 {
		minCount = 1
	}
	for cutCount, isCut := int32(maxCutCount), count < remainingCount; count >= minCount && cutCount >= 0; count-- {
		if isCut && (s.relaxedSize > 0 || !isSameRequest(&operations[pending[count-1]], &operations[pending[count]])) {
			if !s.units[unitIndex].isRefuted || !o.isRefuted(count) {
				o.undoOperations(count)
				return run{unit: unitIndex, count: count}
			}
			isCut, cutCount = false, cutCount-1
		}
		isCut = isCut || operations[pending[count-1]].IsMutation()
		o.undoOperations(1)
	}
	o.undoOperations(count)
	return run{}
}

// markConflict marks the region that blocks the earliest unit, then those that block the units
// which use a marked region, and so on. It sets search.blocked to these units.
func (o *Orderer) markConflict(earliest candidate) {
	s, g := &o.search, &o.group
	s.mark++
	s.blocked = append(s.blocked[:0], earliest)
	o.markBlocker(earliest.unit)
	usesMarkedRegion := func(unitIndex int32) bool {
		for ; unitIndex >= 0 && unitIndex < s.admittedCount; unitIndex = s.units[unitIndex].successor {
			pending := s.sequence[s.units[unitIndex].next:s.units[unitIndex].end]
			if position := slices.IndexFunc(pending, func(index int32) bool { return o.isInConflict(&g.regions[g.entries[index].region]) }); position >= 0 {
				s.work += position
				return true
			}
			s.work += len(pending)
		}
		return false
	}
	others := slices.DeleteFunc(slices.Clone(s.active), func(other candidate) bool { return other.unit == earliest.unit })
	for count := 0; count != len(others); {
		count = len(others)
		others = slices.DeleteFunc(others, func(other candidate) bool {
			isInConflict := usesMarkedRegion(other.unit)
			if isInConflict {
				s.blocked = append(s.blocked, other)
				o.markBlocker(other.unit)
			}
			return isInConflict
		})
	}
}

// markBlocker marks the region of the first operation of a unit that does not fit, or all its regions if it is refuted.
func (o *Orderer) markBlocker(unitIndex int32) {
	s, g := &o.search, &o.group
	pending := s.sequence[s.units[unitIndex].next:s.units[unitIndex].end]
	count := o.applyUnit(unitIndex, int32(len(pending)), modeExact)
	if o.undoOperations(count); int(count) < len(pending) {
		pending = pending[count : count+1]
	}
	s.work += int(count) + 1
	for _, index := range pending {
		blocker := &g.regions[g.entries[index].region]
		blocker.mark = s.mark
		for _, sideIndex := range blocker.sides {
			g.sides[sideIndex^1].mark = s.mark
		}
	}
}

// isInConflict reports whether a region is marked or overlaps one that is.
func (o *Orderer) isInConflict(current *region) bool {
	return current.mark == o.search.mark || slices.ContainsFunc(current.sides, func(sideIndex int32) bool { return o.group.sides[sideIndex].mark == o.search.mark })
}

// undoCulprit refutes and undoes the latest run that changed a marked region. It reports whether there is one.
func (o *Orderer) undoCulprit() bool {
	s, g := &o.search, &o.group
	end := len(s.order)
	for position := len(s.runs) - 1; position >= max(s.commonCount+len(s.undone)-maxBacktrackDistance, 0); position-- {
		culprit := s.runs[position]
		start := end - int(culprit.count)
		s.work += int(culprit.count)
		for offset, index := range s.order[start:end] {
			current, found := &g.regions[g.entries[index].region], &s.saved[start+offset-len(s.order)+len(s.saved)]
			operation := &g.operations[index]
			changesState := operation.Observed.isDefinite() && operation.Observed != found.state && current.mark == s.mark
			if operation.IsMutation() && !operation.isSpeculative() && o.isInConflict(current) || changesState {
				if s.refuted == nil {
					s.refuted = map[uint64]struct{}{}
				}
				s.refuted[o.hashRun(start, end)], s.units[culprit.unit].isRefuted = struct{}{}, true
				o.undoRuns(position)
				return true
			}
		}
		end = start
	}
	return false
}

// takeEarliestRequest takes the next request of the unit that ended first, whatever it observed.
func (o *Orderer) takeEarliestRequest() {
	s := &o.search
	earliest := s.active[slices.IndexFunc(s.active, func(other candidate) bool { return other.end == s.deadline })].unit
	pending := s.sequence[s.units[earliest].next:s.units[earliest].end]
	count := o.applyUnit(earliest, int32(len(pending)), modeExcused)
	o.undoOperations(count)
	for count = min(count+1, int32(len(pending))); int(count) < len(pending) && isSameRequest(&o.group.operations[pending[count-1]], &o.group.operations[pending[count]]); {
		count++
	}
	o.applyUnit(earliest, count, modeForced)
	o.commitRun(earliest, count)
}
