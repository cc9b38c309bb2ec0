package infer

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"reprise/internal/base/spill"
)

// The keys of a store that gets pipelines cannot be ordered separately: the guesses of two keys and the order of the
// connections would form cycles. One search of all keys avoids that, but backtracks often when many pipelines overlap.
// If each value has one write, the only choice is the order of the writes of each key, and a PipelineOrder makes it
// without a search:
//
//  1. AddKey links each observer to the write of its value.
//  2. Each node gets the earliest time that its send, its connection and its source allow.
//  3. The writes are inserted into the lists of their keys by their estimated effects. An insertion raises the times of
//     what follows, and is undone if that closes a cycle or passes a reply.
//     The write then goes before the previous one.
//
// The times are only the estimates of OrderKey, whose grades rest on the evidence.
// A wrong choice costs a rejected guess.

const (
	// maxRaisedCount bounds the nodes that one insertion may move, and maxInsertionDistance the writes that it may pass.
	maxRaisedCount, maxInsertionDistance = 4096, 32
	// At a dead end, each of maxAttemptCount attempts undoes twice as many insertions, from minUndoneCount on. The solver
	// forgets them after maxUndoableCount. All attempts together repeat that many, and one for each chain.
	minUndoneCount, maxAttemptCount, maxUndoableCount = 16, 6, 16 << 10
	// A component in which more than one operation in operationsPerIrregular has no known source needs OrderComponent.
	operationsPerIrregular = 64
)

// EffectRange is the effects of a process that a period may order, which are numbered from Base+1.
type EffectRange struct{ Base, Count uint32 }

// nodeIndex is an index into PipelineOrder.nodes, or 0 for none.
type nodeIndex int32

// pipelineNode is an operation, or the state of a key before its first write.
type pipelineNode struct {
	// time is the earliest at which the operation can have taken effect, and end the latest.
	time, end int64
	// next is the next overlapping operation of the connection.
	next nodeIndex
	// source is the write of the observed value. firstObserver and nextObserver list the reads that have one source.
	source, firstObserver, nextObserver nodeIndex
	// successor is the next write of the key.
	successor nodeIndex
	// A write without a source starts a chain of writes that have one, which ends with chainEnd. previousChain is the
	// start of the chain before it, and key the node of the initial state, whose previousChain is the last so far.
	chainEnd, previousChain, key nodeIndex
	connection                   uint32
	// address is 1 plus Operation.Address, or 0 if the effect has no node.
	address uint32
	isWrite bool
}

// PipelineOrder estimates the effects of the operations of some addresses, each of which is a whole component.
type PipelineOrder struct {
	ranges []EffectRange
	// firstNodes has the node of the first effect of each process, and then the first node of a key.
	firstNodes   []nodeIndex
	nodes        []pipelineNode
	lastKeyIndex atomic.Int32
	// addresses is indexed like Context.Addresses.
	addresses []pipelinedAddress
}

type pipelinedAddress struct {
	operationCount, irregularCount atomic.Int64
	maxClockError                  atomic.Uint32
}

// NewPipelineOrder takes the range of each process, and a bound on the calls of AddPipelinedKey.
func NewPipelineOrder(context *Context, ranges []EffectRange, keyCount int) *PipelineOrder {
	p := &PipelineOrder{ranges: ranges, firstNodes: []nodeIndex{1},
		addresses: make([]pipelinedAddress, len(context.Addresses))}
	for index, effects := range ranges {
		p.firstNodes = append(p.firstNodes, p.firstNodes[index]+nodeIndex(effects.Count))
	}
	p.nodes = spill.MakeHugeSlice[pipelineNode](int(p.firstNodes[len(ranges)]) + keyCount)
	p.lastKeyIndex.Store(int32(p.firstNodes[len(ranges)]) - 1)
	return p
}

// findNode returns 0 for an operation of an earlier period, and for one without a reply.
func (p *PipelineOrder) findNode(operation *Operation) nodeIndex {
	if base := p.ranges[operation.Process].Base; operation.Effect > base && operation.End != NoEnd {
		return p.firstNodes[operation.Process] + nodeIndex(operation.Effect-base-1)
	}
	return 0
}

// PrefetchNode starts to load the node of an operation, which lies far from those of the other operations of its key.
func (p *PipelineOrder) PrefetchNode(operation *Operation) {
	spill.Prefetch(&p.nodes[p.findNode(operation)])
}

// isPlainRegister reports whether the operation reads or replaces the whole value of its key, at once and for certain.
func (o *Operation) isPlainRegister() bool {
	return o.isRegister() && o.Field == 0 && !o.hasFlag(flagBlocking|flagWaits|flagUncertain|flagExpires|flagMayBeStale)
}

// AddPipelinedKey takes the operations of one key and address, by Start. It may run concurrently for different keys.
func (o *Orderer) AddPipelinedKey(operations []Operation, p *PipelineOrder) {
	key, values := nodeIndex(p.lastKeyIndex.Add(1)), &o.history.values
	p.nodes[key] = pipelineNode{time: math.MinInt64, end: NoEnd, chainEnd: key, previousChain: key, isWrite: true}
	writes, irregularCount, maxClockError := values.added.Resize(len(operations))[:0], 0, uint32(0)
	for index := range operations {
		operation := &operations[index]
		if operation.IsMutation() {
			writes = append(writes, valueKey{operation.Installed, int32(index)})
		}
		if !operation.isPlainRegister() {
			irregularCount++
		}
		if own := p.findNode(operation); own != 0 {
			p.nodes[own] = pipelineNode{time: operation.Start, end: operation.End, chainEnd: own, key: key,
				connection: operation.Connection, address: operation.Address + 1, isWrite: operation.IsMutation()}
			maxClockError = max(maxClockError, operation.ClockError)
		}
	}
	values.setWrites(writes)
	for index := range operations {
		observer := &operations[index]
		if own := p.findNode(observer); own != 0 && observer.Observed.isDefinite() && observer.isPlainRegister() {
			switch matches := values.listWrites(observer.Observed); {
			case len(matches) > 1:
				irregularCount++
			case len(matches) == 0 || isBefore(observer, &operations[matches[0].index]):
				p.linkObserver(key, own)
			case int(matches[0].index) != index:
				p.linkObserver(cmp.Or(p.findNode(&operations[matches[0].index]), key), own)
			}
		}
	}
	totals := &p.addresses[operations[0].Address]
	totals.operationCount.Add(int64(len(operations)))
	if irregularCount > 0 {
		totals.irregularCount.Add(int64(irregularCount))
	}
	for known := totals.maxClockError.Load(); known < maxClockError; known = totals.maxClockError.Load() {
		totals.maxClockError.CompareAndSwap(known, maxClockError)
	}
}

func (p *PipelineOrder) linkObserver(sourceIndex, observerIndex nodeIndex) {
	switch source, observer := &p.nodes[sourceIndex], &p.nodes[observerIndex]; {
	case !observer.isWrite:
		observer.source, observer.nextObserver, source.firstObserver = sourceIndex, source.firstObserver, observerIndex
	case source.successor == 0:
		observer.source, source.successor = sourceIndex, observerIndex
	}
}

// IsRegular reports whether the values give the source of nearly every operation of an address.
// It follows all calls of AddPipelinedKey.
func (p *PipelineOrder) IsRegular(address int) bool {
	totals := &p.addresses[address]
	return totals.irregularCount.Load()*operationsPerIrregular <= totals.operationCount.Load()
}

// PipelineSpan is consecutive nodes of one address.
type PipelineSpan struct{ first, end nodeIndex }

// LinkConnections orders the nodes of one process, and calls add for each span of them.
// It may run concurrently for different processes.
func (p *PipelineOrder) LinkConnections(process int, add func(address int, span PipelineSpan)) {
	lastNodes := map[uint32]nodeIndex{} // by connection
	for index, end := p.firstNodes[process], p.firstNodes[process+1]; index < end; {
		first := &p.nodes[index]
		if first.address == 0 {
			index++
			continue
		}
		span, previous := PipelineSpan{first: index}, lastNodes[first.connection]
		for ; index < end; index++ {
			node := &p.nodes[index]
			if node.address == 0 {
				continue
			} else if node.address != first.address || node.connection != first.connection {
				break
			}
			if previous != 0 && node.connection != 0 && p.nodes[previous].address == node.address &&
				p.nodes[previous].end >= node.time {
				p.nodes[previous].next = index
			}
			previous, span.end = index, index+1
		}
		lastNodes[first.connection] = previous
		add(int(first.address-1), span)
	}
}

// pipelineSolver orders the writes of one address.
type pipelineSolver struct {
	nodes []pipelineNode
	// insertions are the last ones. raised has the previous time of each node that they have moved.
	insertions []insertion
	raised     []sortKey
	stack      []nodeIndex
	// slack is the time by which a node may pass its end.
	slack int64
}

// insertion has put the chain at start before the one at following. start is 0 if it has failed.
type insertion struct {
	start, following nodeIndex
	// raisedCount is the length of pipelineSolver.raised before it.
	raisedCount int
}

// OrderWrites takes all spans of an address, after Survey.Apply. It may run concurrently for different addresses.
func (p *PipelineOrder) OrderWrites(context *Context, address int, spans []PipelineSpan) {
	slices.SortFunc(spans, func(first, second PipelineSpan) int {
		return cmp.Or(cmp.Compare(p.nodes[first.first].time, p.nodes[second.first].time),
			cmp.Compare(first.first, second.first))
	})
	allNodes := func(yield func(nodeIndex, *pipelineNode) bool) {
		for _, span := range spans {
			for index := span.first; index < span.end; index++ {
				if p.nodes[index].address != 0 && !yield(index, &p.nodes[index]) {
					return
				}
			}
		}
	}
	clockSlack := 2 * int64(p.addresses[address].maxClockError.Load())
	s := pipelineSolver{nodes: p.nodes, slack: clockSlack}
	for index, node := range allNodes {
		if node.source != 0 {
			s.followSource(index)
		}
	}
	var chains []sortKey
	share := int64(defaultShare + context.Addresses[address].model.mutation)
	for index, node := range allNodes {
		if node.isWrite && node.source == 0 {
			chains = append(chains, sortKey{node.time + max(s.findLatestTime(index)-node.time, 0)*share/8, int32(index)})
		}
	}
	slices.SortFunc(chains, func(first, second sortKey) int {
		return cmp.Or(cmp.Compare(first.time, second.time), cmp.Compare(first.index, second.index))
	})
	s.insertChains(chains, clockSlack)
}

// insertChains takes the chains by their estimates. If one fits nowhere, an earlier guess was wrong. The last
// insertions are then undone, and repeated after those of its key.
// If that does not help, the search of the key decides.
func (s *pipelineSolver) insertChains(chains []sortKey, clockSlack int64) {
	repeatBudget, attemptCount, deepestPosition := len(chains)+maxUndoableCount, 0, 0
	s.raised = s.raised[:0]
	for position := 0; position < len(chains); position++ {
		if position > deepestPosition {
			if deepestPosition, attemptCount = position, 0; len(s.insertions) >= maxUndoableCount {
				s.insertions, s.raised = s.insertions[:0], s.raised[:0]
			}
		}
		start := nodeIndex(chains[position].index)
		if s.slack = 0; s.insertChain(start) {
			continue
		}
		if s.slack = clockSlack; s.insertChain(start) {
			continue
		}
		count := min(minUndoneCount<<attemptCount, len(s.insertions))
		if attemptCount++; attemptCount > maxAttemptCount || count > repeatBudget {
			s.insertions, attemptCount = append(s.insertions, insertion{raisedCount: len(s.raised)}), maxAttemptCount
			continue
		}
		s.undoInsertions(count)
		key, repeated, movedCount := s.nodes[start].key, chains[position-count:position+1], 0
		for index, chain := range repeated {
			if s.nodes[chain.index].key == key {
				copy(repeated[movedCount+1:], repeated[movedCount:index])
				repeated[movedCount], movedCount = chain, movedCount+1
			}
		}
		position, repeatBudget = position-count-1, repeatBudget-count
	}
}

func (s *pipelineSolver) undoInsertions(count int) {
	for _, undone := range slices.Backward(s.insertions[len(s.insertions)-count:]) {
		if s.undoRaises(undone.raisedCount); undone.start != 0 {
			start := &s.nodes[undone.start]
			s.nodes[s.nodes[start.previousChain].chainEnd].successor, s.nodes[start.chainEnd].successor = undone.following, 0
			s.nodes[cmp.Or(undone.following, start.key)].previousChain = start.previousChain
		}
	}
	s.insertions = s.insertions[:len(s.insertions)-count]
}

// followSource raises a node above its source, and a write above the other observers of that too.
func (s *pipelineSolver) followSource(index nodeIndex) {
	node := &s.nodes[index]
	time := s.nodes[node.source].time
	if node.isWrite {
		time = s.findLastUse(node.source)
	}
	if s.raised = s.raised[:0]; !s.raiseNode(index, time, 0) {
		s.undoRaises(0)
	}
}

// undoRaises keeps the first keptCount elements of s.raised.
func (s *pipelineSolver) undoRaises(keptCount int) {
	for _, undone := range slices.Backward(s.raised[keptCount:]) {
		s.nodes[undone.index].time = undone.time
	}
	s.raised = s.raised[:keptCount]
}

// findLastUse returns the latest time of a write and of its reads.
func (s *pipelineSolver) findLastUse(write nodeIndex) int64 {
	time := s.nodes[write].time
	for read := s.nodes[write].firstObserver; read != 0; read = s.nodes[read].nextObserver {
		time = max(time, s.nodes[read].time)
	}
	return time
}

// findLatestTime returns the earliest end of a write and of its reads.
func (s *pipelineSolver) findLatestTime(write nodeIndex) int64 {
	end := s.nodes[write].end
	for read := s.nodes[write].firstObserver; read != 0; read = s.nodes[read].nextObserver {
		end = min(end, s.nodes[read].end)
	}
	return end
}

// raiseNode moves a node and all that follows it to time, unless they are later. It fails if it would move the write
// origin or a read of that, or pass an end.
func (s *pipelineSolver) raiseNode(start nodeIndex, time int64, origin nodeIndex) bool {
	maxCount := len(s.raised) + maxRaisedCount
	for s.stack = append(s.stack[:0], start); len(s.stack) > 0; {
		index := s.stack[len(s.stack)-1]
		node := &s.nodes[index]
		if s.stack = s.stack[:len(s.stack)-1]; index == 0 || node.time >= time {
			continue
		}
		isOrigin := origin != 0 && (index == origin || !node.isWrite && node.source == origin)
		if isOrigin || time-s.slack > node.end || len(s.raised) >= maxCount {
			return false
		}
		s.raised, node.time = append(s.raised, sortKey{node.time, int32(index)}), time
		if s.stack = append(s.stack, node.next, node.successor); !node.isWrite && node.source != 0 {
			s.stack = append(s.stack, s.nodes[node.source].successor)
		}
		for read := node.firstObserver; read != 0; read = s.nodes[read].nextObserver {
			s.stack = append(s.stack, read)
		}
	}
	return true
}

// findChainEnd returns the last write of the chain that starts with a node.
func (s *pipelineSolver) findChainEnd(start nodeIndex) nodeIndex {
	end := s.nodes[start].chainEnd
	for next := s.nodes[end].successor; next != 0 && s.nodes[next].source == end; next = s.nodes[end].successor {
		end = next
	}
	s.nodes[start].chainEnd = end
	return end
}

// linkWrites makes next the successor of a write, if it can follow that and its reads.
func (s *pipelineSolver) linkWrites(write, next nodeIndex) bool {
	if next != 0 && !s.raiseNode(next, s.findLastUse(write)+1, write) {
		return false
	}
	s.nodes[write].successor = next
	return true
}

// insertChain puts a chain at the last position in the list of its key at which it fits.
// It reports whether there is one.
func (s *pipelineSolver) insertChain(start nodeIndex) bool {
	key, end, raisedCount := s.nodes[start].key, s.findChainEnd(start), len(s.raised)
	following, previous := nodeIndex(0), s.nodes[key].previousChain
	for range maxInsertionDistance {
		previousEnd := s.findChainEnd(previous)
		if s.linkWrites(previousEnd, start) && s.linkWrites(end, following) {
			s.nodes[start].previousChain, s.nodes[cmp.Or(following, key)].previousChain = previous, start
			s.insertions = append(s.insertions, insertion{start, following, raisedCount})
			return true
		}
		s.undoRaises(raisedCount)
		if s.nodes[previousEnd].successor = following; previous == key ||
			s.nodes[previous].end+s.slack < s.nodes[start].time {
			break
		}
		following, previous = previous, s.nodes[previous].previousChain
	}
	return false
}

// OrderPipelinedKey is OrderKey with the estimates of p. It follows OrderWrites.
func (o *Orderer) OrderPipelinedKey(operations []Operation, p *PipelineOrder) {
	o.divideGroup(operations)
	o.addFieldOverlaps()
	g, key := &o.group, nodeIndex(0)
	for index := 0; index < len(operations) && key == 0; index++ {
		key = p.nodes[p.findNode(&operations[index])].key
	}
	// Writes that one insertion has raised have equal times. No other key reads these nodes any longer.
	for write := p.nodes[key].successor; write != 0 && p.nodes[write].successor != 0; write = p.nodes[write].successor {
		next := &p.nodes[p.nodes[write].successor]
		next.time = max(next.time, p.nodes[write].time+1)
	}
	for index := range operations {
		if own := p.findNode(&operations[index]); own != 0 {
			g.estimates = append(g.estimates, p.nodes[own].time)
		} else {
			g.estimates = append(g.estimates, operations[index].estimateEffect())
		}
	}
	g.isPipelined = true
	o.orderRegions()
}

// followEstimates returns the writes of a pipelined key by their estimates, each followed by its reads, if the values
// and the times allow that order. Otherwise it returns nil. The search would not use the clock error where the
// PipelineOrder has.
func (o *Orderer) followEstimates() []int32 {
	g, keys := &o.group, o.sortKeys[:0]
	if !g.isPipelined || len(g.regions) > 1 || g.regions[0].mayBeStale || g.regions[0].hasUnknownSource {
		return nil
	}
	for index := range g.operations {
		operation, analysis := &g.operations[index], &g.entries[index]
		if !operation.isPlainRegister() || analysis.source < sourceInitial {
			return nil
		}
		// The low bit puts a read after a write of the same time.
		switch rank := 2*g.estimates[index] + 1; {
		case analysis.isExcluded:
		case operation.IsMutation():
			keys = append(keys, sortKey{rank - 1, int32(index)})
		case analysis.source == sourceInitial:
			keys = append(keys, sortKey{math.MinInt64, int32(index)})
		case analysis.source >= 0:
			keys = append(keys, sortKey{2*g.estimates[analysis.source] + 1, int32(index)})
		default:
			keys = append(keys, sortKey{rank, int32(index)})
		}
	}
	o.sortKeys = keys
	slices.SortFunc(keys, func(first, second sortKey) int {
		if first.time != second.time {
			return cmp.Compare(first.time, second.time)
		}
		return int(first.index - second.index)
	})
	order := o.search.orderBuffer.Resize(len(keys))
	for position, key := range keys {
		order[position] = key.index
	}
	if len(order) == 0 || !g.isLinearization(order) {
		return nil
	}
	return order
}

// isLinearization reports whether each operation of the only region finds its source or its value, and precedes no
// write or latest operation that ended before it started.
func (g *group) isLinearization(order []int32) bool {
	owner, state, latest := int32(sourceInitial), g.regions[0].initial, &g.operations[order[0]]
	for _, index := range order {
		operation, source := &g.operations[index], g.entries[index].source
		if source == sourceAmbiguous && !matchDigests(state, operation.Observed) || source != sourceAmbiguous &&
			source != owner ||
			isBefore(operation, latest) || owner >= 0 && isBefore(operation, &g.operations[owner]) {
			return false
		}
		if operation.IsMutation() {
			owner, state = index, operation.Installed
		}
		if operation.Start > latest.Start {
			latest = operation
		}
	}
	return true
}
