package infer

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"reprise/internal/analysis/protocol"
)

// Interval is a range of the common clock.
type Interval struct {
	Start, End int64
}

// Context is what the rules know about the recording as a whole.
type Context struct {
	ProcessCount int
	// Gaps are the disjoint intervals in which some process lost events, in order.
	Gaps []Interval
	// HasOpaque is indexed by Operation.Scope. It is true if some request to the channel
	// was not decoded, and so may have written any key.
	HasOpaque []bool
	// HasAliases is indexed likewise. It is true if writes selected rows by different columns,
	// so that the history of one key may lack some writes of its row.
	HasAliases []bool
}

// Orderer applies the rules to one group of operations at a time. It reuses its
// buffers, so each goroutine needs its own.
type Orderer struct {
	context *Context
	// EmitEdges receives the edges in batches, the last one in Flush. It returns the memory for the next batch.
	EmitEdges func([]Edge) []Edge
	// EmitToken, if set, receives operations for OrderToken: the values that were written,
	// and the values that were read and that no write explains.
	EmitToken func(Operation)
	// ThreadCount is the number of goroutines that may analyze a large group. 0 means 1.
	ThreadCount int

	operations []Operation // the current group, by Start
	// slack bounds the error of comparing any two times of the group.
	slack int64
	// kinds has a bit for each protocol.Kind in the group.
	kinds     uint32
	edges     []Edge
	sortKeys  []sortKey
	sorter    Sorter
	processes []processState
	epoch     uint64

	history history
	search  search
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
	if max(cap(o.sortKeys), cap(o.sorter.keys), o.history.capacity) > maxIdleCapacity {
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
	o.slack, o.kinds = 0, 0
	maxError, isSorted := uint32(0), true
	for index := range operations {
		operation := &operations[index]
		o.kinds |= 1 << operation.Kind
		isSorted = isSorted && (index == 0 || operations[index-1].Start < operation.Start || compareStarts(&operations[index-1], operation) <= 0)
		if maxError = max(maxError, operation.ClockError); operation.Host != operations[0].Host || o.slack > 0 {
			o.slack = 2*int64(maxError) + 1
		}
	}
	if o.operations = operations; !isSorted {
		o.sorter.SortOperations(operations)
	}
}

// grade is the part of an edge that a rule decides.
type grade struct {
	rule       Rule
	confidence Confidence
	basis      Basis
	detail     int64
}

// gradeByTime orders two operations for which there is no evidence but their times.
// The confidence is 0 if they overlap and their clocks were not compared.
func gradeByTime(rule Rule, from, to *Operation) grade {
	switch {
	case isBefore(from, to):
		return grade{rule, Likely, BasisDisjoint, max(to.Start-from.End, 0)}
	case isMeasured(from, to):
		return grade{rule, Guess, BasisEstimate, getDistance(from.estimateEffect(), to.estimateEffect())}
	default:
		return grade{}
	}
}

// addEdge emits an edge, unless program order implies it or the times contradict it.
func (o *Orderer) addEdge(from, to *Operation, graded grade) {
	if graded.confidence == 0 || from.Effect == 0 || from.Process == to.Process && isBefore(from, to) || isBefore(to, from) {
		return
	}
	if from.hasFlag(flagAssumed) {
		graded.confidence = Guess
	}
	if len(o.edges) == edgeBatchSize {
		o.edges = o.EmitEdges(o.edges)[:0]
	}
	o.edges = slices.Grow(o.edges, 1)[:len(o.edges)+1]
	edge := &o.edges[len(o.edges)-1]
	edge.From, edge.To, edge.Label, edge.Detail = from.Node, to.Node, to.GetLabel(), uint64(graded.detail)
	edge.Basis, edge.IsNearGap, edge.Rule, edge.Confidence = graded.basis, false, graded.rule, graded.confidence
	switch graded.basis {
	case BasisUniqueValue, BasisOnlyCandidate, BasisReplacedValue, BasisObservedOrder, BasisToken:
		// A write under another key, or a lost write, could explain the same values.
		if o.context.HasAliases[to.Scope] && graded.basis != BasisToken {
			if edge.Confidence, edge.Basis = Guess, BasisAlias; isBefore(from, to) {
				edge.Confidence, edge.Basis, edge.Detail = Likely, BasisDisjoint, uint64(max(to.Start-from.End, 0))
			}
		} else if graded.confidence > Guess && o.isNearGap(from, to, graded.confidence) {
			edge.IsNearGap = true
			if edge.Confidence--; isBefore(from, to) {
				edge.Confidence = Likely
			}
		}
	default:
	}
	if graded.rule == RuleContent || graded.rule == RuleTwoHops {
		edge.Label = to.Field
	}
}

// isNearGap reports whether a gap overlaps an edge. Any earlier gap refutes a proof of uniqueness.
func (o *Orderer) isNearGap(from, to *Operation, confidence Confidence) bool {
	gaps := o.context.Gaps
	if len(gaps) > 0 && confidence != Proven {
		gaps = gaps[sort.Search(len(gaps), func(index int) bool { return gaps[index].End >= min(from.Start, to.Start) }):]
	}
	return len(gaps) > 0 && gaps[0].Start <= to.End
}

// processState is what one pass over a group remembers about a process.
type processState struct {
	// lastEdge is the latest edge that may imply the next one.
	lastEdge lastEdge
	// latestEnd and lastVisited describe the visited operations, if visitEpoch is the current epoch.
	visitEpoch  uint64
	latestEnd   int64
	lastVisited int32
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
// observer in the same process implies it. Observers are passed in ascending order.
func (o *Orderer) addEdgeTo(mutation, observer int32, graded grade) {
	target := &o.operations[observer]
	last := &o.processes[target.Process].lastEdge
	if last.epoch != o.epoch || last.mutation != mutation || last.confidence < graded.confidence || !isBefore(&o.operations[last.operation], target) {
		*last = lastEdge{o.epoch, mutation, observer, graded.confidence}
		o.addEdge(&o.operations[mutation], target, graded)
	}
}

// addEdgeFrom is addEdgeTo for edges from reads, which are passed in descending order.
func (o *Orderer) addEdgeFrom(read, mutation int32, graded grade) {
	source := &o.operations[read]
	last := &o.processes[source.Process].lastEdge
	if last.epoch != o.epoch || last.mutation != mutation || last.confidence < graded.confidence || !isBefore(source, &o.operations[last.operation]) {
		*last = lastEdge{o.epoch, mutation, read, graded.confidence}
		o.addEdge(source, &o.operations[mutation], graded)
	}
}

// maxCopyCount bounds the copies of whole-key operations that the fields of one key receive.
const maxCopyCount = 1 << 22

// OrderKey orders the operations of one key, and reorders the slice. namespaceOperations
// are those that cover every key of its namespace.
func (o *Orderer) OrderKey(operations, namespaceOperations []Operation) {
	if len(namespaceOperations) == 0 && !hasField(operations) {
		o.orderTarget(operations)
		return
	}
	slices.SortFunc(operations, func(first, second Operation) int { return cmp.Compare(first.Field, second.Field) })
	var fields [][]Operation
	for start, end := 0, 0; start < len(operations); start = end {
		for end < len(operations) && operations[end].Field == operations[start].Field {
			end++
		}
		fields = append(fields, operations[start:end])
	}
	var wholeKey []Operation
	if fields[0][0].Field == 0 {
		wholeKey, fields = fields[0], fields[1:]
	}
	if areFieldsRedundant(wholeKey, operations[len(wholeKey):]) { // separate searches could contradict one another
		fields = nil
	}
	covering := slices.Concat(wholeKey, namespaceOperations)
	if len(covering)*len(fields) > maxCopyCount {
		covering = slices.DeleteFunc(covering, func(operation Operation) bool { return !operation.IsMutation() })
		covering = covering[:min(len(covering), maxCopyCount/len(fields))]
	}
	for _, field := range fields {
		o.orderTarget(appendCovering(field, covering))
	}
	if len(wholeKey) > 0 {
		if len(fields) > 0 { // writes of fields create the key
			for index := range wholeKey {
				wholeKey[index].Observed = digestUnknown
			}
		}
		o.orderTarget(appendCovering(wholeKey, namespaceOperations))
	}
}

type requestKey struct{ process, request uint32 }

func (o *Operation) getRequestKey() requestKey { return requestKey{o.Process, o.Request} }

// areFieldsRedundant reports whether each request that uses a field also reads or writes the content of the whole key.
func areFieldsRedundant(wholeKey, fields []Operation) bool {
	hasContent := map[requestKey]bool{}
	for index := range wholeKey {
		if wholeKey[index].Installed.isContent() {
			hasContent[wholeKey[index].getRequestKey()] = true
		}
	}
	return !slices.ContainsFunc(fields, func(operation Operation) bool { return !hasContent[operation.getRequestKey()] })
}

func hasField(operations []Operation) bool {
	for index := range operations {
		if operations[index].Field != 0 {
			return true
		}
	}
	return false
}

// appendCovering returns the operations of one target together with those of a wider target,
// of which only absence says anything about the narrower one.
func appendCovering(operations, covering []Operation) []Operation {
	if len(covering) == 0 {
		return operations
	}
	requests := map[requestKey]bool{}
	for index := range operations {
		requests[operations[index].getRequestKey()] = true
	}
	combined := slices.Clone(operations)
	for _, operation := range covering {
		if !operation.IsMutation() && requests[operation.getRequestKey()] {
			continue // the request also read the narrower target
		}
		operation.Key, operation.Field = operations[0].Key, operations[0].Field
		if operation.hasFlag(flagLength) {
			operation.Revision = 0
		}
		operation.flags &^= flagLength | flagToken
		if operation.Observed != digestAbsent {
			operation.Observed = digestUnknown
		}
		if operation.Installed != digestAbsent {
			operation.Installed = digestUnknown
		}
		if operation.IsMutation() {
			operation.Kind = protocol.KindWrite
		}
		combined = append(combined, operation)
	}
	return combined
}

// orderTarget orders the operations of one key or field.
func (o *Orderer) orderTarget(operations []Operation) {
	o.setGroup(operations)
	for index := 0; o.EmitToken != nil && index < len(operations); index++ {
		if operation := &operations[index]; operation.IsMutation() && operation.Kind != protocol.KindPop {
			o.emitValueToken(operation, operation.Installed, true)
		}
	}
	const messageKinds = 1<<protocol.KindPush | 1<<protocol.KindPop | 1<<protocol.KindPublish | 1<<protocol.KindDeliver
	o.resetHistory()
	if o.orderByRevision() {
		return
	}
	if o.kinds&messageKinds != 0 {
		o.matchMessages()
	}
	o.findSources()
	o.emitLinearization(o.findLinearization())
}
