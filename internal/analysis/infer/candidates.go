package infer

import (
	"sort"
)

// This file finds the answered writes of a region that the times allow as the source of a value.

// candidates describes the certain writes that match what an operation observed, did not follow it,
// and were not overwritten before it.
type candidates struct {
	// write is one of them. count is at most 2, or else tooManyWrites.
	write int32
	// overwrite is the write that started last among those before the operation, or -1.
	overwrite    int32
	count        int8
	canBeInitial bool
}

// tooManyWrites means that more than maxScanCount writes overlap the operation.
const tooManyWrites = -1

func (o *Orderer) indexWrites() {
	h, latestEnd, mutations := &o.history, int64(-NoEnd), o.history.values.added.Resize(len(o.operations))[:0]
	for index := range int32(len(o.operations)) {
		switch operation := &o.operations[index]; {
		case !operation.IsMutation():
			continue
		case operation.End == NoEnd:
			h.uncertainWrites = append(h.uncertainWrites, index)
			// A server may add members to a document, which only the reply would show.
			h.entries[index].hasGuessedValue = operation.Field == 0 && operation.Installed.isContent() &&
				o.context.getAddress(operation).HasDerivedState
		default:
			if operation.hasFlag(flagUncertain) { // it may have left the old value
				h.addAttemptedWrite(operation.Installed, index)
				operation.Installed = digestUnknown
			}
			latestEnd = max(latestEnd, operation.End)
			h.writes, h.prefixEnds = append(h.writes, index), append(h.prefixEnds, latestEnd)
		}
		mutations = append(mutations, valueKey{o.operations[index].Installed, index})
	}
	h.values.setWrites(mutations)
}

func (h *history) addAttemptedWrite(value Digest, index int32) {
	if h.attemptedWrites == nil {
		h.attemptedWrites = map[Digest]int32{}
	}
	if _, isRepeated := h.attemptedWrites[value]; isRepeated {
		index = sourceAmbiguous
	}
	h.attemptedWrites[value] = index
}

// findCandidates only reads the history. writes[nextWrite:] start after the operation. It ignores the writes with one of ignoredFlags.
func (o *Orderer) findCandidates(index int32, nextWrite int, ignoredFlags flags) (found candidates) {
	h, operation := &o.history, &o.operations[index]
	var overwrite *Operation
	found.overwrite = -1
	for position := nextWrite - 1; position >= 0 && found.count < 2; position-- {
		if overwrite != nil && h.prefixEnds[position]+o.slack < overwrite.Start {
			break
		}
		if nextWrite-position > maxScanCount {
			return candidates{count: tooManyWrites, overwrite: -1}
		}
		write := &o.operations[h.writes[position]]
		if write.hasFlag(ignoredFlags) {
			continue
		}
		if matchDigests(write.Installed, operation.Observed) && (overwrite == nil || !isBefore(write, overwrite)) {
			found.write, found.count = h.writes[position], found.count+1
		}
		if overwrite == nil && isBefore(write, operation) {
			overwrite, found.overwrite = write, h.writes[position]
		}
	}
	for scanCount, position := range h.writes[nextWrite:] {
		write := &o.operations[position]
		if write.Start > operation.End+o.slack || found.count >= 2 {
			break
		}
		if scanCount > maxScanCount {
			return candidates{count: tooManyWrites, overwrite: -1}
		}
		if position != index && !write.hasFlag(ignoredFlags) && matchDigests(write.Installed, operation.Observed) &&
			!isBefore(operation, write) {
			found.write, found.count = position, found.count+1
		}
	}
	found.canBeInitial = overwrite == nil
	return found
}

// findUniqueCandidate replaces findCandidates when too many writes overlap the operation.
// hasUnknownWrite means that an answered write may have installed any value.
func (o *Orderer) findUniqueCandidate(index int32, hasUnknownWrite bool) candidates {
	canBeInitial := !isBefore(&o.operations[o.history.writes[0]], &o.operations[index])
	switch current := &o.history.entries[index]; {
	case current.isUnexplained && !hasUnknownWrite:
		return candidates{overwrite: -1, canBeInitial: canBeInitial}
	case !current.isUnique:
		return candidates{count: 2, overwrite: -1}
	case o.history.entries[current.uniqueWrite].isExcluded:
		return candidates{overwrite: -1}
	default:
		return candidates{write: current.uniqueWrite, count: 1, overwrite: -1, canBeInitial: canBeInitial}
	}
}

// getOverwrite returns candidates.overwrite of an operation, or nil.
func (o *Orderer) getOverwrite(index int32) *Operation {
	if overwrite := o.history.entries[index].candidates.overwrite; overwrite >= 0 {
		return &o.operations[overwrite]
	}
	return nil
}

// isCandidate reports whether the times allow a write to be the source of an operation that cannot have found the initial state.
func (o *Orderer) isCandidate(write, index int32) bool {
	overwrite := o.history.entries[index].candidates.overwrite
	return write != index && !o.history.entries[write].isExcluded && !isBefore(&o.operations[index], &o.operations[write]) &&
		overwrite >= 0 && !isBefore(&o.operations[write], &o.operations[overwrite])
}

// findConflictingWrite returns the only write since the snapshot of a rejected one, or sourceAmbiguous.
func (o *Orderer) findConflictingWrite(rejected *Operation) int32 {
	h, found := &o.history, int32(sourceAmbiguous)
	end := sort.Search(len(h.writes), func(position int) bool { return o.operations[h.writes[position]].Start > rejected.End+o.slack })
	for position := end - 1; position >= 0 && h.prefixEnds[position]+o.slack >= rejected.getOperand(operandSnapshotTime); position-- {
		if write := &o.operations[h.writes[position]]; write.End+o.slack >= rejected.getOperand(operandSnapshotTime) &&
			!isBefore(rejected, write) {
			if found >= 0 {
				return sourceAmbiguous
			}
			found = h.writes[position]
		}
	}
	if found < 0 || len(h.uncertainWrites) > 0 {
		return sourceAmbiguous
	}
	sinceSnapshot := o.operations[found]
	if sinceSnapshot.Start, sinceSnapshot.Connection = min(sinceSnapshot.Start, rejected.getOperand(operandSnapshotTime)),
		0; o.hasOverlapBetween(h.region, &sinceSnapshot, rejected) {
		return sourceAmbiguous
	}
	return found
}
