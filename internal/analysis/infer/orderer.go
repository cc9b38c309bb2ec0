package infer

import (
	"slices"
	"sync"
)

// Orderer applies the rules to one group of operations at a time. It reuses its
// buffers, so each goroutine needs its own.
type Orderer struct {
	context *Context
	// EmitEdges receives the edges in batches, the last one in Flush. It returns the memory for the next batch.
	EmitEdges func([]Edge) []Edge
	// EmitToken, if set, receives operations for OrderToken: the values that were written,
	// and the values that were read and that no write explains.
	EmitToken func(Operation)
	// EmitUndecided, if set, receives each write that a later period may find to have followed rival, against a guess.
	EmitUndecided func(write, rival *Operation)
	// ThreadCount is the number of goroutines that may analyze a large group. 0 means 1.
	ThreadCount int
	// Part is the part of a component that the next groups belong to.
	Part Part

	// operations is the current region of the group, or the whole group until that is divided, by Start.
	operations []Operation
	// slack bounds the error of comparing any two times of the group.
	slack int64
	// firstUnansweredStart is the least Start of the group's mutations without a reply, or NoEnd.
	firstUnansweredStart int64
	// kinds has a bit for each protocol.Kind in operations.
	kinds     uint32
	edges     []Edge
	sortKeys  []sortKey
	sorter    Sorter
	processes []processState
	epoch     uint64

	group   group
	history history
	search  search
	// searcher is nil before the first call of alignEstimates.
	searcher *Orderer
}

// NewOrderer returns an Orderer with the given EmitEdges.
func NewOrderer(context *Context, emitEdges func([]Edge) []Edge) *Orderer {
	return &Orderer{context: context, EmitEdges: emitEdges, processes: make([]processState, context.ProcessCount)}
}

const edgeBatchSize = 2048

// Flush emits the remaining edges, and frees the memory that a large group has taken.
func (o *Orderer) Flush() {
	const maxIdleCapacity = 1 << 14
	o.edges, o.operations = o.EmitEdges(o.edges)[:0], nil
	if max(cap(o.sortKeys), cap(o.sorter.keys), o.group.capacity) > maxIdleCapacity {
		o.group.freeBuffers()
		o.history.freeBuffers()
		o.search.freeBuffers()
		o.sortKeys, o.sorter = nil, Sorter{}
	}
}

// forEachRange divides the current group into ranges, and visits them concurrently if it is large.
func (o *Orderer) forEachRange(visit func(start, end int32)) {
	const minRangeSize = 1 << 14
	rangeCount := min(o.ThreadCount, len(o.operations)/minRangeSize)
	if rangeCount < 2 {
		visit(0, int32(len(o.operations)))
		return
	}
	var running sync.WaitGroup
	for index := range rangeCount {
		running.Go(func() {
			visit(int32(index*len(o.operations)/rangeCount), int32((index+1)*len(o.operations)/rangeCount))
		})
	}
	running.Wait()
}

// setGroup sorts operations in place and makes them the current group.
func (o *Orderer) setGroup(operations []Operation) {
	o.slack, o.kinds, o.group.responses, o.group.hasUnknownWriter = 0, 0, nil, false
	o.firstUnansweredStart = NoEnd
	maxError, isSorted := uint32(0), true
	for index := range operations {
		operation := &operations[index]
		o.kinds |= 1 << operation.Kind
		if operation.End == NoEnd && operation.IsMutation() {
			o.firstUnansweredStart = min(o.firstUnansweredStart, operation.Start)
		}
		if o.context.hasFindings || o.context.ListRefuted != nil {
			o.context.applyFindings(operation)
		}
		isSorted = isSorted && (index == 0 || operations[index-1].Start < operation.Start ||
			compareStarts(&operations[index-1], operation) <= 0)
		if maxError = max(maxError, operation.ClockError); operation.Host != operations[0].Host || o.slack > 0 {
			o.slack = 2*int64(maxError) + 1
		}
	}
	if o.operations = operations; !isSorted {
		o.sorter.SortOperations(operations)
	}
}

// addEdge emits an edge that is labeled with the footprint of to.
func (o *Orderer) addEdge(from, to *Operation, graded grade) { o.addLabeledEdge(from, to, to, graded) }

// addLabeledEdge emits an edge, unless the order of one actor implies it or the times contradict it.
func (o *Orderer) addLabeledEdge(from, to, labeled *Operation, graded grade) {
	isImplied := isInProgramOrder(from, to) && graded.rule != RuleCachedCopy
	isNotification := from.Effect == 0 && graded.basis != BasisToken
	if graded.confidence == 0 || isNotification || isSameRequest(from, to) || isImplied ||
		isBefore(to, from) && graded.rule != RuleStaleRead {
		return
	}
	if !o.Part.ownsEdge(from, to) || to.hasFlag(flagAfterSnapshot) && graded.rule != RuleTiming {
		return
	}
	if from.hasFlag(flagRelayed) && to.hasFlag(flagRelayed) {
		return // OrderOpaque orders them
	}
	edge := o.appendEdge()
	edge.From, edge.To, edge.Label = from.Node, to.Node, o.context.getLabel(labeled)
	edge.ChannelID = o.context.getAddress(labeled).ChannelID
	o.gradeEdge(edge, from, to, graded)
	edge.attachChecks(from, to)
	switch edge.Basis {
	case BasisUniqueValue:
		if edge.Confidence == Proven { // a later period may write the value again
			edge.Detail, _ = from.HashWrittenValue()
		}
	case BasisToken, BasisClosing:
		edge.Label = to.Field
		if edge.Rule == RuleTwoHops && from.IsOpaque() && to.IsOpaque() {
			edge.From.Effect = 0 // the word shows only the send; what follows it may be a later message, and no reply
		}
	case BasisHiddenSchema, BasisUnknownSession: // no key is known to be shared
		edge.Label = o.context.getAddress(to).ChannelID
	default:
	}
	if o.group.isHoldingEdges {
		isCertain := edge.Confidence > Guess || isBefore(from, to)
		o.group.held = append(o.group.held, heldEdge{labeled.Key, from.Start, to.Start, from.Thread, isCertain})
	}
}

// appendEdge returns the next edge of the batch. The caller must set all its fields.
func (o *Orderer) appendEdge() *Edge {
	if len(o.edges) >= edgeBatchSize && !o.group.isHoldingEdges {
		o.edges = o.EmitEdges(o.edges)[:0]
	}
	o.edges = slices.Grow(o.edges, 1)[:len(o.edges)+1]
	return &o.edges[len(o.edges)-1]
}

// processState is what one pass over a group remembers about a process.
type processState struct {
	// lastEdge is the latest edge that may imply the next one.
	lastEdge lastEdge
	// lastVisited is the last visited operation, and openUnits has the last unit of each connection
	// that may overlap a later one. They are valid if visitEpoch is the current epoch.
	visitEpoch  uint64
	lastVisited int32
	openUnits   []openUnit
}

// lastEdge remembers an edge between a mutation and an operation of some process.
type lastEdge struct {
	epoch               uint64
	mutation, operation int32
	confidence          Confidence
}

// startPass forgets every processState.
func (o *Orderer) startPass() { o.epoch++ }

// addEdgeTo adds an edge from a mutation to an observer, unless an edge to an earlier
// observer of the same actor implies it. Observers are passed in ascending order.
func (o *Orderer) addEdgeTo(mutation, observer int32, graded grade) {
	target := &o.operations[observer]
	last := &o.processes[target.Process].lastEdge
	if last.epoch != o.epoch || last.mutation != mutation || last.confidence < graded.confidence ||
		!isInProgramOrder(&o.operations[last.operation], target) {
		*last = lastEdge{o.epoch, mutation, observer, graded.confidence}
		o.addEdge(&o.operations[mutation], target, graded)
	}
}

// addEdgeFrom is addEdgeTo for edges from reads, which are passed in descending order.
func (o *Orderer) addEdgeFrom(read, mutation int32, graded grade) {
	source := &o.operations[read]
	last := &o.processes[source.Process].lastEdge
	if last.epoch != o.epoch || last.mutation != mutation || last.confidence < graded.confidence ||
		!isInProgramOrder(source, &o.operations[last.operation]) {
		*last = lastEdge{o.epoch, mutation, read, graded.confidence}
		o.addEdge(source, &o.operations[mutation], graded)
	}
}

// isInProgramOrder reports whether first precedes second without an edge.
func isInProgramOrder(first, second *Operation) bool {
	return isSameActor(first, second) && isBefore(first, second)
}
