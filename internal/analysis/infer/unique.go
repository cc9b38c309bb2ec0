package infer

import "reprise/internal/analysis/protocol"

// A value that only one write produced proves that the write preceded its observer, provided that:
//
//  1. Every writer is recorded. A value that no write explains, apart from one initial value, refutes that.
//     If another key of the component has such a value, a proof also needs the times of one host.
//  2. No request that may have written the key stored an unknown value, whether it is undecoded, has a
//     wide footprint, selects the row by other columns or went to an address that may be the same server.
//  3. The value is not the initial one. That takes an observation of another initial value, a counter
//     that moves one way, or a read that cannot be stale and that follows a change of the key.
//
// No proof compares times across hosts. Such times only withdraw one.

// valueSummary describes the values of a region.
type valueSummary struct {
	// isMonotonic means that the region is a counter that moves in one direction. It never repeats a value, even an unknown one.
	isMonotonic bool
	// unexplainedCount is 0 if every observed value has a write, 1 if one value has none, and otherwise greater.
	unexplainedCount int
}

// findUniqueValues sets entry.isUnique.
func (o *Orderer) findUniqueValues() (values valueSummary) {
	h := &o.history
	h.firstExpiry = NoEnd + 1
	for _, current := range [...]*region{h.region, h.whole} {
		if current != nil && len(current.expiries) > 0 {
			h.firstExpiry = min(h.firstExpiry, o.group.operations[current.expiries[0]].Start)
		}
	}
	hasUnknownWrite, counterDirections := false, 0
	for index := range o.operations {
		operation := &o.operations[index]
		switch {
		case !operation.IsMutation():
			continue
		case operation.Kind != protocol.KindCounter:
			counterDirections = 3
		case operation.hasTrait(traitDecrement):
			counterDirections |= 2
		default:
			counterDirections |= 1
		}
		hasUnknownWrite = hasUnknownWrite || !operation.Installed.isDefinite() || h.entries[index].hasGuessedValue
	}
	expires, hasForeignWriter := h.firstExpiry <= NoEnd, o.hasForeignWriter()
	values.isMonotonic = counterDirections != 3 && !expires && !o.hasOverlapMutation()
	o.forEachRange(func(start, end int32) {
		for index := start; index < end; index++ {
			observed, current := o.operations[index].Observed, &h.entries[index]
			// Without a reply, the state that a conditional write requires is not observed.
			if !observed.isDefinite() || o.operations[index].End == NoEnd || o.operations[index].mayBeAbsent(observed) && expires {
				continue
			}
			switch writes := h.values.listWrites(observed); {
			case len(writes) == 0:
				current.isUnexplained = true
			case len(writes) == 1 && observed.isContent() && writes[0].index != index:
				current.isUnique, current.uniqueWrite = (values.isMonotonic || !hasUnknownWrite) && !hasForeignWriter &&
					!o.operations[index].hasFinding(findingContested|findingRepeated), writes[0].index
			}
		}
	})
	unexplained := digestUnknown
	for index := range h.entries {
		if h.entries[index].isUnexplained && o.operations[index].Observed != unexplained {
			unexplained, values.unexplainedCount = o.operations[index].Observed, values.unexplainedCount+1
		}
	}
	return values
}

// emitProvenEdges emits the edges of unique values that cannot be the initial value.
func (o *Orderer) emitProvenEdges() {
	h := &o.history
	o.startPass()
	for index := range int32(len(o.operations)) {
		operation := &o.operations[index]
		var previous *Operation
		if !h.isInitialExcluded {
			state := &o.processes[operation.Process]
			if state.visitEpoch == o.epoch {
				previous = &o.operations[state.lastVisited]
			}
			state.visitEpoch, state.lastVisited = o.epoch, index
		}
		if !h.entries[index].isUnique {
			continue
		}
		source := h.entries[index].uniqueWrite
		write := &o.operations[source]
		followsChange := write.Host == operation.Host && isBefore(write, operation) || hasSeenOtherValue(previous, operation)
		if h.isInitialExcluded || followsChange && !operation.hasFlag(flagMayBeStale) && !o.mayBeCached(write, operation) {
			h.entries[index].isProven = true
			o.addEdgeTo(source, index, grade{selectRule(write, operation), Proven, BasisUniqueValue, 0})
		}
	}
}

// hasSeenOtherValue reports whether an earlier operation of the same process shows that the
// initial value either differs from what operation observed, or had been replaced.
func hasSeenOtherValue(previous, operation *Operation) bool {
	if previous == nil || previous.hasFlag(flagUncertain) || !isBefore(previous, operation) {
		return false
	}
	return previous.IsMutation() || !matchDigests(previous.Observed, operation.Observed)
}

// selectRule names the relation between two conflicting operations.
func selectRule(from, to *Operation) Rule {
	switch {
	case !from.IsMutation():
		return RuleReadWrite
	case from.Kind == protocol.KindUnlock && to.Kind != protocol.KindUnlock && to.hasFlag(flagBlocking):
		return RuleReleaseAcquire
	case !to.IsMutation():
		return RuleWriteRead
	case to.Kind == protocol.KindLock && from.Installed == digestAbsent:
		return RuleReleaseAcquire
	case to.Kind == protocol.KindCounter || to.Kind == protocol.KindCompareAndSet || to.Kind == protocol.KindAppend:
		return RuleChain
	default:
		return RuleWriteWrite
	}
}
