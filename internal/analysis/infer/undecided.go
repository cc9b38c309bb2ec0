package infer

import "slices"

// emitUndecided takes the linearization of a region in a period other than the last. It finds each write that only
// guesses put before the operations that follow it, and that a later period may therefore find to be the last.
func (o *Orderer) emitUndecided(order []int32) {
	var latest *Operation // of the later operations that exclude an earlier value, the one that started last
	lastMutation := -1
	for position, index := range slices.Backward(order) {
		operation := &o.operations[index]
		isWrite := operation.leavesTrace() && operation.hasPlainValues() && !operation.hasFlag(flagUncertain)
		if isWrite && lastMutation >= 0 && operation.End <= o.context.Frontier &&
			o.history.entries[index].observerCount == 0 &&
			(latest == nil || !isBefore(operation, latest)) {
			o.emitRivals(operation, order[position+1:])
		}
		if operation.IsMutation() {
			lastMutation = position
		}
		if (isWrite || operation.Observed.isDefinite()) && operation.End <= o.context.Frontier &&
			(latest == nil || operation.Start > latest.Start) {
			latest = operation
		}
	}
}

// emitRivals passes on the operations of later that may precede write.
func (o *Orderer) emitRivals(write *Operation, later []int32) {
	for _, index := range later[:min(len(later), maxWindowSize)] {
		if rival := &o.operations[index]; rival.Effect != 0 && !isBefore(write, rival) && !isSameRequest(write, rival) {
			o.EmitUndecided(write, rival)
		}
	}
}
