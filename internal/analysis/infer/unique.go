package infer

import "reprise/internal/analysis/protocol"

// proveUniqueValues emits a proven edge to each operation that observed a value which only
// one write produced, provided that nothing else could explain the value. It compares no
// times across hosts, except to discard an impossible edge, so clock skew does not affect it.
func (o *Orderer) proveUniqueValues() {
	h := &o.history
	expires, hasUnknownWrite, counterDirections := false, false, 0
	for index := range o.operations {
		operation := &o.operations[index]
		expires = expires || operation.hasFlag(flagExpires)
		switch {
		case !operation.IsMutation():
			continue
		case operation.Kind != protocol.KindCounter:
			counterDirections = 3
		case operation.hasFlag(flagDecrement):
			counterDirections |= 2
		default:
			counterDirections |= 1
		}
		hasUnknownWrite = hasUnknownWrite || !operation.Installed.isDefinite()
	}
	// A counter that moves in one direction never repeats a value, even an unknown one.
	isMonotonic := counterDirections != 3 && !expires
	o.forEachRange(func(start, end int32) {
		for index := start; index < end; index++ {
			observed, current := o.operations[index].Observed, &h.entries[index]
			if !observed.isDefinite() || observed == digestAbsent && expires {
				continue
			}
			switch writes := h.values.listWrites(observed); {
			case len(writes) == 0:
				current.isUnexplained = true
			case len(writes) == 1 && observed.isContent() && writes[0].index != index:
				current.isUnique, current.uniqueWrite = isMonotonic || !hasUnknownWrite, writes[0].index
			}
		}
	})
	unexplained, unexplainedCount := digestUnknown, 0
	for index := range h.entries {
		if h.entries[index].isUnexplained && o.operations[index].Observed != unexplained {
			unexplained, unexplainedCount = o.operations[index].Observed, unexplainedCount+1
		}
	}
	// One unexplained value is the initial one. A second shows an unrecorded writer.
	if !isMonotonic && (unexplainedCount > 1 || o.context.HasOpaque[o.operations[0].Scope]) {
		return
	}
	o.emitProvenEdges(isMonotonic || unexplainedCount == 1)
}

// emitProvenEdges emits the edges of unique values that cannot be the initial value.
func (o *Orderer) emitProvenEdges(isInitialExcluded bool) {
	h := &o.history
	o.startPass()
	for index := range int32(len(o.operations)) {
		operation := &o.operations[index]
		var previous *Operation
		if !isInitialExcluded {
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
		if isInitialExcluded || write.Host == operation.Host && isBefore(write, operation) || hasSeenOtherValue(previous, operation) {
			h.entries[index].isProven = true
			o.addEdgeTo(source, index, grade{selectRule(write, operation), Proven, BasisUniqueValue, 0})
		}
	}
}

// hasSeenOtherValue reports whether an earlier operation of the same process shows that the
// initial value either differs from what operation observed, or had been replaced.
func hasSeenOtherValue(previous, operation *Operation) bool {
	if previous == nil || previous.hasFlag(flagUncertain) || operation.hasFlag(flagMayBeStale) || !isBefore(previous, operation) {
		return false
	}
	return previous.IsMutation() || !matchDigests(previous.Observed, operation.Observed)
}

// selectRule names the relation between two conflicting operations.
func selectRule(from, to *Operation) Rule {
	switch {
	case !from.IsMutation():
		return RuleReadWrite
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
