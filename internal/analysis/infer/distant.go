package infer

import (
	"slices"
	"sort"

	"reprise/internal/analysis/protocol"
)

// Barriers and boundaries order the operations of different windows and periods, but name no key. This file adds the direct edges between
// an operation and the write that it follows, if no window holds both. They rest on times alone.

// HasWindows reports whether the parts are windows of time.
func (d *Division) HasWindows() bool { return d.Parts[0].isWindow }

// isDistant reports whether the search that emits the edges into later lacks earlier. d is nil for a component without windows.
func (d *Division) isDistant(earlier, later *Operation) bool {
	if d == nil || earlier.IsDistant() || later.IsDistant() {
		return earlier.IsDistant() && !later.IsDistant()
	}
	part := sort.Search(len(d.Parts), func(part int) bool { return d.Parts[part].core.End > later.Start })
	return d.getEffectBounds(earlier).End < d.Parts[part].extent.Start
}

// distantLinker holds the history of one key up to the current operation.
type distantLinker struct {
	*Orderer
	division *Division
	// mutations are by Start. byField has those of each Field, and reads the last read of each actor since the last of them.
	mutations []int32
	byField   map[uint64][]int32
	reads     map[uint64][]int32
	// pushes has the pushes of each element that no pop has matched.
	pushes map[Digest][]int32
}

// OrderAcrossWindows takes all operations of one key of a component, after ApplyReview. division is nil unless that has windows.
func (o *Orderer) OrderAcrossWindows(operations []Operation, division *Division) {
	hasDistant := slices.ContainsFunc(operations, func(operation Operation) bool { return operation.IsDistant() })
	if division == nil && !hasDistant {
		return
	}
	votes := o.context.levelVotes[o.context.getAddress(&operations[0]).ComponentID]
	for index := 0; votes != (levelVotes{}) && index < len(operations); index++ {
		if read := &operations[index]; read.hasOperand(operandPlacementIndex) {
			o.settlePlacement(read, votes)
		}
	}
	o.setGroup(operations)
	if operations[0].hasFlag(flagWide) || !hasDistant && !division.isDistant(&operations[0], &operations[len(operations)-1]) {
		return
	}
	linker := distantLinker{Orderer: o, division: division, byField: map[uint64][]int32{}, reads: map[uint64][]int32{},
		pushes: map[Digest][]int32{}}
	o.startPass()
	for index := range int32(len(operations)) {
		if operation := &operations[index]; operation.Effect != 0 && operation.End != NoEnd && !operation.isSpeculative() &&
			!operation.isSubscription() {
			linker.linkOperation(index)
		}
	}
}

func (l *distantLinker) linkOperation(index int32) {
	operation := &l.operations[index]
	if pushes := l.pushes[operation.Observed]; operation.Kind == protocol.KindPop && len(pushes) > 0 {
		l.addDistantEdge(pushes[0], index, RuleMessage)
		l.pushes[operation.Observed] = pushes[1:]
	} else if operation.Kind == protocol.KindPush {
		l.pushes[operation.Installed] = append(l.pushes[operation.Installed], index)
	}
	source := l.findSource(l.mutations, operation)
	if operation.Field != 0 {
		source = l.findSource(l.byField[operation.Field], operation)
		if whole := l.findSource(l.byField[0], operation); whole >= 0 &&
			(source < 0 || isBefore(&l.operations[source], &l.operations[whole])) {
			source = whole
		}
	}
	if source >= 0 {
		l.addDistantEdge(source, index, selectRule(&l.operations[source], operation))
	}
	reads := l.reads[operation.Field]
	if !operation.IsMutation() {
		reads = slices.DeleteFunc(reads[max(len(reads)-maxWindowSize, 0):], func(read int32) bool {
			return isInProgramOrder(&l.operations[read], operation)
		})
		l.reads[operation.Field] = append(reads, index)
		return
	}
	for _, read := range reads {
		l.addDistantEdge(read, index, RuleReadWrite)
	}
	l.mutations, l.byField[operation.Field], l.reads[operation.Field] = append(l.mutations, index),
		append(l.byField[operation.Field], index), reads[:0]
}

// findSource returns the latest of mutations that precedes observer, was not overwritten, and can have left what it observed. It returns -1 if there is none.
func (l *distantLinker) findSource(mutations []int32, observer *Operation) int32 {
	var latest *Operation
	for _, index := range slices.Backward(mutations[max(len(mutations)-maxScanCount, 0):]) {
		write := &l.operations[index]
		if latest != nil && isBefore(write, latest) {
			break
		}
		if !isBefore(write, observer) {
			continue
		}
		if write.Field != observer.Field || !write.hasPlainValues() || !observer.hasPlainValues() ||
			matchDigests(write.getState(), observer.Observed) {
			return index
		}
		if latest == nil {
			latest = write
		}
	}
	return -1
}

func (l *distantLinker) addDistantEdge(from, to int32, rule Rule) {
	earlier, later := &l.operations[from], &l.operations[to]
	if !l.division.isDistant(earlier, later) {
		return
	}
	graded := gradeByTime(rule, earlier, later)
	if earlier.hasOperand(operandPlacementIndex) || later.hasOperand(operandPlacementIndex) || l.isCacheable(later) {
		graded = grade{rule, min(graded.confidence, Guess), BasisStaleRead, 0}
	}
	l.addEdgeTo(from, to, graded)
}
