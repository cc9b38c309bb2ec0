package infer

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// A crossing orders two sets of operations, each of which conflicts with the whole other set. A
// linearization divides them into alternating blocks, and edges between adjacent blocks imply the rest.

// maxDirectCount is the size of a block up to which each operation of the next block gets its own edges
// from it. Past that they follow the first of their block, which keeps the number of edges linear.
const maxDirectCount = 8

type crossing struct {
	// previous and current hold the last operation of each actor in the last two blocks.
	previous, current []blockMember
	// first is the first operation of the current block, and side the set that it is from.
	first, side int32
	// detached holds the last reads that observed an earlier state, and so follow no block. The first linkedCount precede a mutation.
	detached     []int32
	linkedCount  int
	detachedSide int32
}

// blockMember repeats the process of the operation at index, so that a block is searched without loading its operations.
type blockMember struct {
	process uint32
	index   int32
}

// crossingEmitter emits the edges of all overlaps of a group.
type crossingEmitter struct {
	*Orderer
	// lastEdges has the latest edge from one process to another.
	lastEdges map[[2]uint32]crossingEdge
}

type crossingEdge struct {
	from, to   *Operation
	confidence Confidence
}

// emitCrossings emits the edges between regions. An overlap has two crossings: the mutations of its
// first set with all of its second, and the reads of its first set with the mutations of its second.
func (o *Orderer) emitCrossings(order []int32) {
	g := &o.group
	if len(g.regionSets) == 0 {
		return
	}
	emitter, crossings := crossingEmitter{o, map[[2]uint32]crossingEdge{}}, make([]crossing, len(g.regionSets))
	for _, index := range order {
		isMutation := g.operations[index].IsMutation()
		for _, setIndex := range g.regions[g.entries[index].region].getSets(&g.operations[index]) {
			ofMutations, ofReads := &crossings[setIndex&^1], &crossings[setIndex|1]
			switch isFirstSet := setIndex&1 == 0; {
			case isFirstSet && (!isMutation || g.regionSets[setIndex].isPassive):
				emitter.addOperation(ofReads, 0, index)
			case isFirstSet:
				emitter.addOperation(ofMutations, 0, index)
			default:
				if g.regionSets[setIndex^1].hasMutation {
					emitter.addOperation(ofMutations, 1, index)
				}
				if isMutation {
					emitter.addOperation(ofReads, 1, index)
				}
			}
		}
	}
	emitter.emitLifetimeCrossings(order)
}

func (e *crossingEmitter) addOperation(target *crossing, side, index int32) {
	operations := e.group.operations
	operation := &operations[index]
	if operation.hasFlag(flagAfterSnapshot|flagMayBeStale) && (operation.hasFlag(flagAfterSnapshot) || e.getOriginal(operation) != nil) {
		e.addDetachedRead(target, side, index)
		return
	}
	if len(target.detached) > 0 {
		e.linkDetachedReads(target, side, operation)
	}
	if side != target.side || len(target.current) == 0 {
		target.previous, target.current, target.first, target.side = target.current, target.previous[:0], index, side
	}
	added, recent := blockMember{operation.Process, index}, target.current[max(len(target.current)-maxWindowSize, 0):]
	for position := range recent {
		// The earlier operation of the actor has the edges.
		if other := &recent[position]; other.process == added.process &&
			(isInProgramOrder(&operations[other.index], operation) || operations[other.index].Node == operation.Node) {
			*other = added
			return
		}
	}
	if target.current = append(target.current, added); len(target.previous) > maxDirectCount && len(target.current) > maxDirectCount {
		e.addCrossingEdge(&operations[target.first], operation, RuleTiming)
		return
	}
	for _, other := range target.previous {
		e.addCrossingEdge(&operations[other.index], operation, selectRule(&operations[other.index], operation))
	}
}

func (e *crossingEmitter) addDetachedRead(target *crossing, side, index int32) {
	operations := e.group.operations
	position := slices.IndexFunc(target.detached, func(other int32) bool { return isSameActor(&operations[other], &operations[index]) })
	if position >= 0 || len(target.detached) == maxDirectCount {
		if position = max(position, 0); position < target.linkedCount {
			target.linkedCount--
		}
		target.detached = slices.Delete(target.detached, position, position+1)
	}
	target.detached, target.detachedSide = append(target.detached, index), side
}

// linkDetachedReads orders them before each mutation of the other set, up to the end of the first block of those.
func (e *crossingEmitter) linkDetachedReads(target *crossing, side int32, operation *Operation) {
	if side == target.detachedSide {
		target.detached, target.linkedCount = slices.Delete(target.detached, 0, target.linkedCount), 0
		return
	}
	for _, read := range target.detached {
		e.addCrossingEdge(&e.group.operations[read], operation, RuleReadWrite)
	}
	target.linkedCount = len(target.detached)
}

func (e *crossingEmitter) addCrossingEdge(from, to *Operation, rule Rule) {
	if isInProgramOrder(from, to) {
		return
	}
	graded := gradeByTime(rule, from, to)
	switch {
	case from.hasOperand(operandStoreRevision) && to.hasOperand(operandStoreRevision):
		if getRevisionRank(from) > getRevisionRank(to) {
			return
		} else if getRevisionRank(from) < getRevisionRank(to) && !from.hasFlag(flagMayBeStale) {
			graded = grade{RuleRevision, Proven, BasisRevision, to.getVersion()}
		}
	case from.hasFlag(flagOpaque) && from.hasFlag(flagIndirect), to.hasFlag(flagOpaque) && to.hasFlag(flagIndirect):
		// The other component may pass a request on after it has replied.
		graded = grade{RuleTwoHops, min(graded.confidence, Guess), BasisFeeder, 0}
	case graded.confidence == Likely && e.mayBeCached(from, to):
		graded = grade{rule, Guess, BasisStaleRead, 0}
	case to.Kind == protocol.KindUnlock: // a release depends on nothing, so the edge serves only to imply others
		graded.confidence = min(graded.confidence, Guess)
	case rule == RuleTiming || from.hasFlag(flagOpaque) || to.hasFlag(flagOpaque):
		if graded.rule = RuleTiming; graded.basis == BasisEstimate {
			graded.rule = RuleOverlap
		}
	}
	pair := [2]uint32{from.Process, to.Process}
	isOrSame := func(first, second *Operation) bool {
		return isInProgramOrder(first, second) || isSameRequest(first, second)
	}
	if last, isKnown := e.lastEdges[pair]; isKnown && last.confidence >= graded.confidence && isOrSame(from, last.from) &&
		isOrSame(last.to, to) {
		return
	}
	e.lastEdges[pair] = crossingEdge{from, to, graded.confidence}
	labeled := to
	if to.hasFlag(flagWide) && !from.hasFlag(flagWide) || to.Field == 0 && from.Key == to.Key {
		labeled = from
	}
	e.addLabeledEdge(from, to, labeled, graded)
}
