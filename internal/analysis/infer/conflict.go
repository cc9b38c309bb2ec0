package infer

import "slices"

// This file finds the cause of a dead end of the search, and the step to undo.

// refutation says that a run of count operations leads to a dead end while regions have the state that hash identifies.
type refutation struct {
	regions []int32
	hash    uint64
	count   int32
}

func (o *Orderer) hashRegions(regions []int32) (hash uint64) {
	for _, index := range regions {
		current := &o.group.regions[index]
		regionHash := current.hash + uint64(current.state) + uint64(max(current.awaitedCount, 0))
		for _, setIndex := range current.sets {
			regionHash += o.group.regionSets[setIndex^1].hash
		}
		hash += mixBits(regionHash + uint64(index)<<32)
		o.search.work += 1 + len(current.sets)/4
	}
	return hash
}

// maxRefutationCount bounds the refutations that are kept for one position of a unit.
const maxRefutationCount = 64

// isRefuted tests the run of the next count operations of a unit.
func (o *Orderer) isRefuted(unitIndex, count int32) bool {
	return slices.ContainsFunc(o.search.refutations[o.search.units[unitIndex].next], func(known refutation) bool {
		return known.count == count && known.hash == o.hashRegions(known.regions)
	})
}

// markConflict marks the regions that block the earliest unit, then those that block the units
// which could unblock it, and so on. It sets search.blocked to these units.
func (o *Orderer) markConflict(earliest candidate) {
	s := &o.search
	s.mark++
	s.blocked, s.conflict = append(s.blocked[:0], earliest), s.conflict[:0]
	o.markBlockers(earliest.unit)
	others := slices.DeleteFunc(slices.Clone(s.active), func(other candidate) bool { return other.unit == earliest.unit })
	for count := 0; count != len(others); {
		count = len(others)
		others = slices.DeleteFunc(others, func(other candidate) bool {
			mayUnblock := o.mayUnblock(other.unit) || s.level == levelRelaxed && o.precedesBlocked(&other)
			if mayUnblock {
				s.blocked = append(s.blocked, other)
				o.markBlockers(other.unit)
			}
			return mayUnblock
		})
	}
}

// precedesBlocked reports whether a unit of search.blocked, which the clocks put late, has to follow the given one.
func (o *Orderer) precedesBlocked(earlier *candidate) bool {
	s, operations := &o.search, o.group.operations
	s.work += len(s.blocked)
	return slices.ContainsFunc(s.blocked, func(later candidate) bool {
		return earlier.end < later.start &&
			isBefore(&operations[s.getPending(earlier.unit)[0]], &operations[s.getPending(later.unit)[0]])
	})
}

// mayUnblock reports whether a unit, or an admitted one behind it, has an operation that a marked region needs.
func (o *Orderer) mayUnblock(unitIndex int32) bool {
	s, g := &o.search, &o.group
	for ; unitIndex >= 0 && unitIndex < s.admittedCount; unitIndex = s.units[unitIndex].successor {
		for _, index := range s.getPending(unitIndex) {
			operation, current := &g.operations[index], &g.regions[g.entries[index].region]
			s.work++
			if current.mark == s.mark && (current.needed == digestUnknown ||
				operation.IsMutation() && matchDigests(operation.Installed, current.needed)) ||
				operation.IsMutation() && o.mayUnblockOverlap(current, operation) {
				return true
			}
		}
	}
	return false
}

// markBlockers marks the region of the first operation of a unit that does not fit, and those of its refutations.
func (o *Orderer) markBlockers(unitIndex int32) {
	s, g := &o.search, &o.group
	pending := s.getPending(unitIndex)
	count := o.applyUnit(unitIndex, int32(len(pending)), modeExact)
	if o.undoOperations(count); int(count) < len(pending) {
		operation, needed := &g.operations[pending[count]], digestUnknown
		if !operation.IsMutation() && g.entries[pending[count]].source != sourceUnknown {
			needed = operation.Observed
		}
		o.markRegion(g.entries[pending[count]].region, needed)
	}
	s.work += 2*int(count) + 1
	for _, known := range s.refutations[s.units[unitIndex].next] {
		if known.hash == o.hashRegions(known.regions) {
			for _, index := range known.regions {
				o.markRegion(index, digestUnknown)
			}
		}
	}
}

func (o *Orderer) markRegion(index int32, needed Digest) {
	s, blocker := &o.search, &o.group.regions[index]
	if blocker.mark == s.mark {
		if blocker.needed != needed {
			blocker.needed = digestUnknown
		}
		return
	}
	blocker.mark, blocker.needed, s.conflict = s.mark, needed, append(s.conflict, index)
	for _, setIndex := range blocker.sets {
		o.group.regionSets[setIndex^1].mark = s.mark
	}
}

// mayUnblockOverlap reports whether a mutation of current may leave what a marked region that it overlaps needs.
func (o *Orderer) mayUnblockOverlap(current *region, mutation *Operation) bool {
	g := &o.group
	return o.isOverlapMarked(current) && slices.ContainsFunc(o.search.conflict, func(index int32) bool {
		blocker := &g.regions[index]
		return (blocker.acceptsIndirect || !mutation.isSpeculative()) && slices.ContainsFunc(blocker.sets, func(setIndex int32) bool {
			return slices.Contains(current.sets, setIndex^1) && !g.regionSets[setIndex^1].isPassive &&
				matchDigests(g.getOverlapValue(setIndex^1, mutation, g.getFirst(index)), blocker.needed)
		})
	})
}

// isOverlapMarked reports whether a region overlaps a marked one.
func (o *Orderer) isOverlapMarked(current *region) bool {
	return slices.ContainsFunc(current.sets, func(setIndex int32) bool {
		return o.group.regionSets[setIndex].mark == o.search.mark && !o.group.regionSets[setIndex].isPassive
	})
}

// undoLatestConflictingRun refutes and undoes the latest run that changed a marked region. It reports whether there is
// one.
func (o *Orderer) undoLatestConflictingRun() bool {
	s, g := &o.search, &o.group
	isConflicting := func(position int) bool {
		operation, current := &g.operations[s.order[position]], &g.regions[g.entries[s.order[position]].region]
		if operation.IsMutation() {
			return current.mark == s.mark || !operation.isSpeculative() && o.isOverlapMarked(current)
		}
		return current.mark == s.mark && operation.Observed.isDefinite() &&
			operation.Observed != s.saved[position-len(s.order)+len(s.saved)].state
	}
	position := len(s.order)
	for runIndex := len(s.runs) - 1; runIndex >= max(s.commonCount+len(s.undone)-maxBacktrackDistance, 0); runIndex-- {
		culprit := s.runs[runIndex]
		for range culprit.count {
			position, s.work = position-1, s.work+1
			if !isConflicting(position) {
				continue
			}
			if o.undoRuns(runIndex); s.refutations == nil {
				s.refutations = map[int32][]refutation{}
			}
			refuted := &s.units[culprit.unit]
			known := s.refutations[refuted.next]
			s.refutations[refuted.next] = append(known[max(len(known)-maxRefutationCount+1, 0):],
				refutation{slices.Clone(s.conflict), o.hashRegions(s.conflict), culprit.count})
			refuted.isRefuted = true
			return true
		}
	}
	return false
}
