package infer

import (
	"cmp"
	"slices"
	"sort"
)

// mutationList finds the mutations that can lie between two operations.
type mutationList struct {
	// indirect has the possible effects of triggers and cascades, which count only for a region that has shown any.
	direct, indirect intervalList
}

// intervalList holds operations by Start. prefixEnds[i] is the latest End among the first i+1.
type intervalList struct {
	indexes    []int32
	prefixEnds []int64
}

// isSpeculative reports whether a mutation stands only for what a trigger or cascade might do.
func (o *Operation) isSpeculative() bool { return o.hasFlag(flagIndirect) && o.hasFlag(flagUncertain) }

// getListIndex returns 0 for a direct mutation, and 1 for an indirect one.
func (o *Operation) getListIndex() int {
	if o.isSpeculative() {
		return 1
	}
	return 0
}

// addMutation takes the mutations by Start.
func (l *mutationList) addMutation(index int32, mutation *Operation) {
	intervals, end := &l.direct, mutation.End
	if mutation.isSpeculative() {
		intervals = &l.indirect
	}
	if end == NoEnd {
		end = mutation.Start + lateEffectHorizon
	}
	if count := len(intervals.indexes); count > 0 {
		end = max(end, intervals.prefixEnds[count-1])
	}
	intervals.indexes, intervals.prefixEnds = append(intervals.indexes, index), append(intervals.prefixEnds, end)
}

// hasMutationBetween reports whether a mutation of the list that mayExplain accepts can have taken
// effect after earlier, which is nil for the start of the recording, and before later.
func (o *Orderer) hasMutationBetween(list *intervalList, earlier, later *Operation, mayExplain func(*Operation) bool) bool {
	operations := o.group.operations
	end := sort.Search(len(list.indexes), func(position int) bool { return operations[list.indexes[position]].Start > later.End+o.slack })
	for position := end - 1; position >= 0 && (earlier == nil || list.prefixEnds[position]+o.slack >= earlier.Start); position-- {
		mutation := &operations[list.indexes[position]]
		if end-position > maxScanCount || mutation != later && !isBefore(later, mutation) &&
			(earlier == nil || !isBefore(mutation, earlier)) && mayExplain(mutation) {
			return true
		}
	}
	return false
}

// getOverlapValue returns what a mutation of another region, on the given set, may leave in the region of observer.
func (g *group) getOverlapValue(setIndex int32, mutation, observer *Operation) Digest {
	switch {
	case g.regionSets[setIndex^1].isPassive || mutation.isSpeculative():
		return digestUnknown
	case (mutation.Field == observer.Field || mutation.Field == 0) && mutation.Installed == digestAbsent:
		if observer.hasFinding(findingZeroIsAbsent) {
			return digestZero
		}
		return digestAbsent
	case mutation.Field == observer.Field:
		return mutation.Installed
	case mutation.Field != 0 && observer.Field != 0 && (mutation.Field^observer.Field)&fieldTypeMask != 0:
		return digestAbsent // a key of another type has no such field
	case observer.Field == 0 && !mutation.mayBeAbsent(mutation.Installed) && mutation.Installed != digestUnknown:
		return digestExists
	default:
		return digestUnknown
	}
}

// isStatedBy reports whether the request of a mutation also writes the given region, in a way that the mutation does not replace.
func (g *group) isStatedBy(current *region, mutation *Operation) bool {
	operations := g.getOperations(current)
	position := sort.Search(len(operations), func(position int) bool {
		other := &operations[position]
		return cmp.Or(cmp.Compare(other.Start, mutation.Start), cmp.Compare(other.Process, mutation.Process),
			cmp.Compare(other.Request, mutation.Request)) >= 0
	})
	for ; position < len(operations) && isSameRequest(&operations[position], mutation); position++ {
		own := &operations[position]
		isReplaced := own.Effect < mutation.Effect && !mutation.isSpeculative() && mutation.Installed != own.Installed &&
			(own.Key != mutation.Key || mutation.Installed == digestAbsent)
		if own.IsMutation() && !own.isSpeculative() && !isReplaced {
			return true
		}
	}
	return false
}

// hasOverlapBetween reports whether a mutation of another region can have produced, after earlier, what observer found.
func (o *Orderer) hasOverlapBetween(current *region, earlier, observer *Operation) bool {
	for _, setIndex := range current.writtenSets {
		mutations := &o.group.regionSets[setIndex^1].mutations
		mayExplain := func(mutation *Operation) bool {
			return matchDigests(o.group.getOverlapValue(setIndex^1, mutation, observer), observer.Observed) &&
				!o.group.isStatedBy(current, mutation)
		}
		if o.hasMutationBetween(&mutations.direct, earlier, observer, mayExplain) ||
			current.acceptsIndirect && o.hasMutationBetween(&mutations.indirect, earlier, observer, mayExplain) {
			return true
		}
	}
	return false
}

// hasCascadeRival reports whether an operation found its key absent, and a request that does not name the key may have removed
// it since the last write, as a cascade or a REPLACE does. No value need reveal that, since any delete leaves the same state.
func (o *Orderer) hasCascadeRival(index int32) bool {
	observer, current := &o.operations[index], o.history.region
	if !observer.mayBeAbsent(observer.Observed) || len(o.history.writes) == 0 {
		return false
	}
	earlier := cmp.Or(o.getOverwrite(index), &o.operations[o.history.writes[0]])
	return slices.ContainsFunc(current.writtenSets, func(setIndex int32) bool {
		return o.hasMutationBetween(&o.group.regionSets[setIndex^1].mutations.indirect, earlier, observer, func(mutation *Operation) bool {
			return mutation.hasFlag(flagWide) && !isSameRequest(mutation, observer) && !o.group.isStatedBy(current, mutation)
		})
	})
}

// hasOverlapMutation reports whether a mutation of another region may change the current one.
func (o *Orderer) hasOverlapMutation() bool {
	return slices.ContainsFunc(o.history.sets, func(setIndex int32) bool {
		mutations := &o.group.regionSets[setIndex^1].mutations
		return len(mutations.direct.indexes) > 0 || o.history.acceptsIndirect && len(mutations.indirect.indexes) > 0
	})
}

// hasForeignWriter reports whether a request that does not write the current region itself may have stored a value in it.
func (o *Orderer) hasForeignWriter() bool {
	current := o.history.region
	if !o.hasOverlapMutation() {
		return false
	}
	isForeign := func(index int32) bool {
		mutation := &o.group.operations[index]
		return mutation.Installed != digestAbsent && !o.group.isStatedBy(current, mutation)
	}
	return slices.ContainsFunc(current.sets, func(setIndex int32) bool {
		mutations := &o.group.regionSets[setIndex^1].mutations
		return slices.ContainsFunc(mutations.direct.indexes, isForeign) ||
			current.acceptsIndirect && slices.ContainsFunc(mutations.indirect.indexes, isForeign)
	})
}
