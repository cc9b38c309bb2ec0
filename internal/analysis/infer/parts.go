package infer

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"
)

// A large component is divided into parts, which are searched separately and in parallel.
//
// If only a few wide operations couple its keys, and no pipelines do, each part is a shard: some keys with their whole
// histories, and a copy of every wide operation. That is all the evidence that a grade uses.
//
// Otherwise each part is a window of time with a margin on both sides, and is graded as a recording that
// started and ended there. A barrier, which is one short operation, orders it after the earlier windows.
//
// A stale read, an unexplained change, an alias and the isolation level concern every part, so all parts are reviewed first.

const (
	// samplesPerPart is the expected number of sampled operations in a part.
	samplesPerPart = 128
	// marginSampleCount is the number of samples in a margin, and among which a barrier is selected.
	marginSampleCount = 4
	// minPartCount is the number of parts below which one search is affordable.
	minPartCount = 8
	// minFedPartCount is that of a component that another feeds. Its windows lose the order of queue elements that outlast them.
	minFedPartCount = 32
	// maxPartCount bounds the write buffers of the partitions. Past it the parts grow.
	maxPartCount = 512
	// operationsPerCopy is the least number of operations in a shard for each wide one.
	operationsPerCopy = 64
)

// Part is what one search orders. The zero value is a whole component.
type Part struct {
	// isLaterShard means that the first shard emits the edges between wide operations.
	isLaterShard bool
	isWindow     bool
	// A window holds the operations that overlap extent, and emits an edge if its later Start is in core.
	core, extent Interval
	// barrier ended before core, and nextBarrier is that of the next window. Either may be nil.
	barrier, nextBarrier *Operation
}

// ComponentSample describes the operations of a component. It does not depend on their order.
type ComponentSample struct {
	operationCount, wideCount int
	minHost, maxHost          uint16
	maxClockError             uint32
	operations                []Operation
}

// AddOperation counts an operation of a component whose parts should have partSize operations.
func (s *ComponentSample) AddOperation(operation *Operation, partSize int) {
	if s.operationCount == 0 {
		s.minHost = operation.Host
	}
	s.operationCount++
	s.minHost, s.maxHost, s.maxClockError = min(s.minHost, operation.Host), max(s.maxHost, operation.Host),
		max(s.maxClockError, operation.ClockError)
	if operation.hasFlag(flagWide | flagOpaque) {
		s.wideCount++
	}
	if mixBits(uint64(operation.Start)+operation.Key+operation.Field)%uint64(max(partSize/samplesPerPart, 1)) == 0 {
		s.operations = append(s.operations, *operation)
	}
}

// AddSample adds the operations that another goroutine has counted.
func (s *ComponentSample) AddSample(other *ComponentSample) {
	if s.operationCount == 0 {
		*s = *other
	} else if other.operationCount > 0 {
		s.operationCount, s.wideCount, s.operations = s.operationCount+other.operationCount, s.wideCount+other.wideCount,
			append(s.operations, other.operations...)
		s.minHost, s.maxHost, s.maxClockError = min(s.minHost, other.minHost), max(s.maxHost, other.maxHost),
			max(s.maxClockError, other.maxClockError)
	}
}

// Division assigns the operations of a component to Parts.
type Division struct {
	Parts   []Part
	context *Context
	// hasSeveralHosts means that clock errors apply.
	hasSeveralHosts bool
}

// DivideComponent returns parts of about partSize operations, or one part if the component is small, or needs windows and has
// a host whose clock was not measured. One that another feeds needs windows, since each request to the feeder is a wide operation.
func (c *Context) DivideComponent(componentID uint64, sample *ComponentSample, partSize int) Division {
	division := Division{[]Part{{}}, c, sample.minHost != sample.maxHost}
	isFed, hasDerivedState, hasManyBatches := false, false, false
	for _, address := range c.Addresses {
		if address.ComponentID == componentID {
			isFed, hasDerivedState, hasManyBatches = isFed || address.isFed, hasDerivedState || address.HasDerivedState, hasManyBatches ||
				address.HasManyBatches
		}
	}
	isMeasured := !division.hasSeveralHosts || sample.maxClockError != UnknownError
	switch partCount := min(sample.operationCount/partSize, maxPartCount); {
	case partCount < minPartCount, isFed && partCount < minFedPartCount:
	case !hasDerivedState && !isFed && sample.wideCount*partCount*operationsPerCopy <= sample.operationCount &&
		(!hasManyBatches || !isMeasured):
		division.Parts = append(division.Parts, slices.Repeat([]Part{{isLaterShard: true}}, partCount-1)...)
	case !division.hasSeveralHosts:
		division.Parts = listWindows(sample.operations, partCount, 0)
	case isMeasured:
		division.Parts = listWindows(sample.operations, partCount, int64(sample.maxClockError))
	}
	return division
}

func listWindows(samples []Operation, partCount int, clockError int64) []Part {
	samples = slices.DeleteFunc(samples, func(sample Operation) bool {
		return sample.Effect == 0 || sample.End == NoEnd || sample.hasFlag(flagAfterSnapshot) || sample.hasOperand(operandPlacementIndex)
	})
	slices.SortFunc(samples, func(first, second Operation) int { return compareStarts(&first, &second) })
	allTime := Interval{math.MinInt64, math.MaxInt64}
	windows := []Part{{isWindow: true, core: allTime, extent: allTime}}
	stride := max(len(samples)/partCount, marginSampleCount)
	for position := stride; position+stride <= len(samples); position += stride {
		candidates, last := samples[position:][:marginSampleCount], &windows[len(windows)-1]
		barrier := slices.MinFunc(candidates, func(first, second Operation) int {
			return cmp.Compare(first.End-first.Start, second.End-second.Start)
		})
		margin := candidates[marginSampleCount-1].Start - candidates[0].Start + 4*clockError + 1
		if start := barrier.End + 2*clockError + 1; barrier.Start-margin > last.core.Start {
			last.core.End, last.extent.End, last.nextBarrier = start, start+margin, &barrier
			windows = append(windows, Part{isWindow: true, core: Interval{start, allTime.End},
				extent: Interval{barrier.Start - margin, allTime.End}, barrier: &barrier})
		}
	}
	return windows
}

// AssignOperation calls add for each part that holds the operation. An operation that reaches
// outside a window loses the values that may depend on the writes there.
func (d *Division) AssignOperation(operation *Operation, add func(part int, operation Operation)) {
	if !d.HasWindows() {
		if !operation.hasFlag(flagWide) {
			add(int(mixBits(operation.Key)%uint64(len(d.Parts))), *operation)
			return
		}
		for part := range d.Parts {
			add(part, *operation)
		}
		return
	}
	bounds := d.getEffectBounds(operation)
	first := sort.Search(len(d.Parts), func(part int) bool { return d.Parts[part].extent.End >= bounds.Start })
	for part := first; part < len(d.Parts) && d.Parts[part].extent.Start <= bounds.End; part++ {
		clipped, extent := *operation, d.Parts[part].extent
		if bounds.Start < extent.Start || bounds.End > extent.End {
			clipped.Observed = digestUnknown
		}
		if bounds.Start < extent.Start {
			clipped.Installed = digestUnknown
		}
		add(part, clipped)
	}
}

// getEffectBounds includes the clock error, and the other placement of a read.
func (d *Division) getEffectBounds(operation *Operation) Interval {
	bounds := Interval{operation.Start, operation.End}
	if operation.End == NoEnd {
		bounds.End = operation.Start + lateEffectHorizon
	}
	if operation.hasOperand(operandPlacementIndex) {
		other := d.context.GetPlacement(operation.Process, operation.getOperand(operandPlacementIndex))
		bounds = Interval{min(bounds.Start, other.Start), max(bounds.End, min(other.End, other.Start+lateEffectHorizon))}
	}
	if d.hasSeveralHosts {
		bounds = Interval{bounds.Start - int64(operation.ClockError), bounds.End + int64(operation.ClockError)}
	}
	return bounds
}

// PartReview collects what any part shows about its whole component.
type PartReview struct {
	mutex          sync.Mutex
	stale          []*Address
	changedRegions map[uint64]bool
	// The other maps are by component.
	hasUnknownWriter map[uint64]bool
	levelVotes       map[uint64]levelVotes
	aliasScores      map[uint64]map[familyPair]int
}

// NewPartReview returns a PartReview without findings.
func NewPartReview() *PartReview {
	return &PartReview{changedRegions: map[uint64]bool{}, hasUnknownWriter: map[uint64]bool{}, levelVotes: map[uint64]levelVotes{},
		aliasScores: map[uint64]map[familyPair]int{}}
}

func (r *PartReview) addLevelVotes(own *Address, votes levelVotes) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	total := r.levelVotes[own.ComponentID]
	r.levelVotes[own.ComponentID] = levelVotes{total.againstAssumed + votes.againstAssumed, total.againstOther + votes.againstOther}
}

// ReviewPart adds the findings of one part to review. It emits no edges, and may run concurrently.
func (o *Orderer) ReviewPart(operations []Operation, review *PartReview) {
	o.Part = Part{isWindow: true} // its core is empty
	o.relayCommands(operations)
	own := o.prepareComponent(operations, review)
	if own == nil {
		return
	}
	found := o.reviewChanges()
	var scores map[familyPair]int
	if own.HasDerivedState {
		scores = o.scoreAliases(o.listFamilies())
	}
	review.mutex.Lock()
	defer review.mutex.Unlock()
	review.stale = append(review.stale, found.stale...)
	review.hasUnknownWriter[own.ComponentID] = review.hasUnknownWriter[own.ComponentID] || found.foreignCount > 0
	if review.aliasScores[own.ComponentID] == nil {
		review.aliasScores[own.ComponentID] = map[familyPair]int{}
	}
	for pair, score := range scores {
		review.aliasScores[own.ComponentID][pair] += score
	}
	for _, index := range found.changed {
		_, isDerived := slices.BinarySearch(found.derived, index)
		hash := o.context.hashRegion(o.group.getFirst(index))
		review.changedRegions[hash] = review.changedRegions[hash] || isDerived
	}
}

// ApplyReview makes OrderComponent follow the findings of all parts.
func (c *Context) ApplyReview(review *PartReview) {
	c.changedRegions, c.levelVotes, c.aliasScores = review.changedRegions, review.levelVotes, review.aliasScores
	for _, address := range review.stale {
		address.mayBeStale, address.HasStaleReads, c.hasFindings = true, true, true
	}
	for _, address := range c.Addresses {
		address.hasUnknownWriter = address.hasUnknownWriter || review.hasUnknownWriter[address.ComponentID]
	}
}

func (p *Part) ownsTime(time int64) bool {
	return !p.isWindow || time >= p.core.Start && time < p.core.End
}

// ownsEdge is true in one of the parts that hold both operations.
func (p *Part) ownsEdge(from, to *Operation) bool {
	return p.ownsTime(max(from.Start, to.Start)) && (!p.isLaterShard || from.flags&to.flags&flagWide == 0)
}

// emitBarriers orders the core of a window after its barrier, and what precedes the next barrier before that.
func (o *Orderer) emitBarriers(operations []Operation) {
	o.setGroup(operations)
	linked := map[[2]uint32]*Operation{} // by actor, an operation whose edge may imply those of the others
	linkOperation := func(from, to, operation *Operation) {
		actor := [2]uint32{operation.Process, uint32(operation.Thread)}
		other := linked[actor]
		if operation.Effect == 0 || !isBefore(from, to) ||
			other != nil && (operation == to && isInProgramOrder(other, to) || operation == from && isInProgramOrder(from, other)) {
			return
		}
		graded := gradeByTime(RuleTiming, from, to)
		if operation.hasOperand(operandPlacementIndex) || operation == to && to.hasFlag(flagAfterSnapshot) {
			graded.confidence = Guess
		} else if other == nil || operation.End < other.End == (operation == to) {
			linked[actor] = operation
		}
		o.addEdge(from, to, graded)
	}
	for index := 0; o.Part.barrier != nil && index < len(operations); index++ {
		if o.Part.ownsTime(operations[index].Start) {
			linkOperation(o.Part.barrier, &operations[index], &operations[index])
		}
	}
	if clear(linked); o.Part.nextBarrier == nil {
		return
	}
	barrier := *o.Part.nextBarrier
	o.context.applyFindings(&barrier)
	for index := range slices.Backward(operations) {
		linkOperation(&operations[index], &barrier, &operations[index])
	}
}
