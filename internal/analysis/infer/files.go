package infer

import (
	"cmp"
	"slices"

	"reprise/internal/analysis/protocol"
)

// The requests to a file system are ordered by their paths, like keys. This file orders those that share state
// under different paths, by time alone. In their Operations, Key names that state, and Key + Field is the path.

// FileConflict says what the operations with one Key share.
type FileConflict uint8

const (
	// ConflictDirectory has the listings of a directory as reads, and the changes of its entries as
	// writes. Or it has the changes of a name, and the lookups through it. The writes do not conflict with one another.
	ConflictDirectory FileConflict = iota + 1
	// ConflictInode has the operations on the content of an inode, or those on its locks.
	ConflictInode
)

// ConvertToShared returns o as an operation on the state that key names, with the same label.
func (o *Operation) ConvertToShared(conflict FileConflict, key uint64) Operation {
	converted := *o
	converted.Key, converted.Field = key, o.Key+o.Field-key
	converted.attributes = attributes{flags: o.flags & (flagBlocking | flagWaits | flagImmediate), tags: o.tags}
	converted.setOperand(operandFileConflict, int64(conflict))
	return converted
}

// PlaceFileEffect sets the estimated effect of a call to a file system. Its caller can lose the core on either side of the
// effect, so the duration says nothing. A change or a release is at its start and a read at its end, and so follows whatever it may have observed.
// isPartOfChange says that the call changes other keys, and that its reads take effect with those.
func (o *Operation) PlaceFileEffect(isLock, isPartOfChange bool) {
	switch {
	case !isLock && !o.IsMutation() && isPartOfChange:
		o.flags |= flagImmediate
	case !isLock && !o.IsMutation():
		o.flags |= flagWaits
	case !o.hasFlag(flagBlocking) && (o.IsMutation() || o.Observed == digestAbsent):
		o.flags |= flagImmediate
	}
}

// MarkCheck says that the operation is an input, which precedes the Entry of its access. isSuperseded is traffic.FileUse.IsSuperseded.
func (o *Operation) MarkCheck(isSuperseded bool) {
	o.setTrait(traitCheck, true)
	o.setTrait(traitSupersededCheck, isSuperseded)
}

// attachChecks sets the ends of an edge that are inputs. An edge to one holds the Entry that follows it. An edge from one
// starts there too, so that it follows the previous Exit, unless the process has waited for a change before that Entry.
func (e *Edge) attachChecks(from, to *Operation) {
	e.IsToCheck = (to.hasTrait(traitCheck) || to.hasTrait(traitSupersededCheck)) && from.Start < to.End
	if from.hasTrait(traitSupersededCheck) && !e.IsTimeOrdered && from.Access > 1 {
		e.From.Access, e.From.Effect = from.Access-1, 0
	}
}

// MarkCreation says that an open may have created its file, whose inode number may then be that of a deleted one.
func (o *Operation) MarkCreation() { o.flags |= flagUncertain }

// OrderShared orders the results of ConvertToShared that have one key. mayOverlap compares two labels of a ConflictInode.
func (o *Orderer) OrderShared(operations []Operation, mayOverlap func(first, second *protocol.Operation) bool) {
	slices.SortFunc(operations, func(first, second Operation) int {
		return cmp.Or(cmp.Compare(first.estimateEffect(), second.estimateEffect()), compareStarts(&first, &second))
	})
	o.group.operations = operations
	emitter := crossingEmitter{Orderer: o, lastEdges: map[[2]uint32]crossingEdge{}}
	if FileConflict(operations[0].getOperand(operandFileConflict)) == ConflictDirectory {
		var blocks crossing
		for index := range operations {
			side := int32(0)
			if operations[index].IsMutation() {
				side = 1
			}
			emitter.addOperation(&blocks, side, int32(index))
		}
		return
	}
	for start, end := 0, 1; start < len(operations); start, end = end, end+1 {
		for end < len(operations) && !operations[end].hasFlag(flagUncertain) {
			end++
		}
		if o.hasOverlappingLabels(operations[start:end], mayOverlap) {
			emitter.orderInode(operations[start:end])
		}
	}
}

// hasOverlappingLabels reports whether two different labels may name the same state.
func (o *Orderer) hasOverlappingLabels(operations []Operation, mayOverlap func(first, second *protocol.Operation) bool) bool {
	if !slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Field != operations[0].Field }) {
		return false
	}
	var footprints []*protocol.Operation
	isSeen := map[uint64]bool{}
	for index := range operations {
		if operation := &operations[index]; !isSeen[operation.Field] {
			added := o.context.getFootprint(operation)
			if len(footprints) == maxWindowSize || slices.ContainsFunc(footprints,
				func(other *protocol.Operation) bool { return mayOverlap(other, added) }) {
				return true
			}
			isSeen[operation.Field], footprints = true, append(footprints, added)
		}
	}
	return false
}

// orderInode orders operations as those of one key, and leaves out the edges within a label, which OrderKey emits.
func (e *crossingEmitter) orderInode(operations []Operation) {
	addEdge := func(from, to *Operation) {
		if from.Field != to.Field {
			e.addCrossingEdge(from, to, selectRule(from, to))
		}
	}
	lastWrite := -1
	for index := range operations {
		operation := &operations[index]
		if lastWrite >= 0 {
			addEdge(&operations[lastWrite], operation)
		}
		if operation.IsMutation() {
			for read := index - 1; read > lastWrite; read-- {
				addEdge(&operations[read], operation)
			}
			lastWrite = index
		}
	}
}
