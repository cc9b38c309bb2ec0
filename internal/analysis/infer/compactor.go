package infer

import (
	"cmp"
	"math"
	"slices"

	"reprise/internal/analysis/protocol"
)

// The limits of what a Compactor keeps of the settled operations of one key. A boundary implies each edge from the others.
const (
	maxKeptReadCount, maxKeptMutationCount, maxKeptUnansweredCount = 64, 32, 4 // of each field and address
	maxKeptCount                                                   = 1024
	// maxKeptQueuedCount applies to a queue instead. Without all its elements, the search has only its length.
	maxKeptQueuedCount = 1 << 16
	// maxWholeCount is the length up to which the history of a queue, a channel or a wide footprint stays complete.
	maxWholeCount = 64
)

// KeyPast describes the operations that a Compactor has removed from a key. The zero value says that no mutation is gone.
type KeyPast struct {
	HasDropped bool
	// isInexact means that the settled operations which remain do not determine the state of the key.
	isInexact bool
	// An operation that has started by this Time of the host of Process may have observed a mutation that is gone.
	Process uint32
	Time    int64
	// recentValues has the tags of the last contents that were overwritten, the latest first.
	recentValues [4]uint32
}

// AddPast makes p cover the operations of other too. getClock is as in Compactor.
func (p *KeyPast) AddPast(other *KeyPast, getClock func(process uint32) *ClockCursor) {
	isInexact := p.isInexact || other.isInexact
	if other.HasDropped && *other != *p {
		time, _ := getClock(p.Process).ConvertTime(p.Time)
		otherTime, _ := getClock(other.Process).ConvertTime(other.Time)
		if !p.HasDropped || cmp.Or(cmp.Compare(otherTime, time),
			slices.Compare(other.recentValues[:], p.recentValues[:])) > 0 {
			*p = *other
		}
	}
	p.isInexact = isInexact
}

func getValueTag(field uint64, value Digest) uint32 {
	return uint32(mixBits(CombineHashes(field, uint64(value)))) | 1
}

// readsDroppedValue reports whether an operation is a read of a content that a recently dropped mutation had installed.
func (c *Context) readsDroppedValue(read *Operation) bool {
	return c.GetKeyPast != nil && !read.IsMutation() && read.hasFinding(findingRepeated) &&
		slices.Contains(c.GetKeyPast(read).recentValues[:], getValueTag(read.Field, read.Observed))
}

// Compactor removes the operations of a key that cannot matter to any that starts later. It reuses its buffers.
type Compactor struct {
	// GetClock returns the clock of an operation's process. The operations have the times of NewLocalClock.
	GetClock func(process uint32) *ClockCursor
	// SettledTime is the common time before which every edge is final.
	SettledTime int64
	// MayLag is indexed by address. It says that a replica or a cache of the component may still serve overwritten values.
	MayLag  []bool
	Dropped *DroppedValues

	bounds, remaining []operationBounds
	isKept            []bool
	isSeen            map[actorField]bool
	hasHosts          bool
}

// isRegister reports whether an operation depends on no more than the state that the last mutation left.
func (o *Operation) isRegister() bool {
	isCounter := o.Kind == protocol.KindCounter && !o.hasFlag(flagWide) && !o.hasOperand(operandStoreRevision)
	return (o.hasPlainValues() || isCounter) && !o.isSubscription() && !o.hasFlag(flagOpaque)
}

// isQueued reports whether an operation adds or removes one element of a queue.
func (o *Operation) isQueued() bool {
	return (o.Kind == protocol.KindPush || o.Kind == protocol.KindPop) && !o.hasFlag(flagWide)
}

// leavesTrace reports whether later operations lack an explanation once this one is dropped. A speculative mutation,
// which each SQL update has, explains nothing that the last one does not.
func (o *Operation) leavesTrace() bool { return o.changesValue() && !o.isSpeculative() }

// dependsOnSnapshot reports whether a read refers to another request of its transaction.
func (o *Operation) dependsOnSnapshot() bool {
	return !o.IsMutation() && (o.hasFlag(flagAfterSnapshot) || o.hasOperand(operandPlacementIndex) || o.hasOperand(operandSnapshotTime))
}

// GetPlacementIndex returns the argument of SetOtherPlacement.
func (o *Operation) GetPlacementIndex() (index int64, isSet bool) {
	return o.operand, o.hasOperand(operandPlacementIndex)
}

// MayChangeOtherKeys reports whether the operation is a mutation that is not confined to its Key.
func (o *Operation) MayChangeOtherKeys() bool { return o.changesValue() && o.hasFlag(flagWide) }

func (b *operationBounds) isSettledAt(settledTime int64) bool {
	return b.end < settledTime || b.end >= NoEnd && b.start < settledTime
}

// CompactKey keeps, of each field, the last mutation that is settled and whatever does not end before it, except for a settled read
// that its actor has repeated. It also keeps the read of the initial value, the last start of an expiry, the subscriptions, and
// the pushes that no pop has matched. It updates past.
func (c *Compactor) CompactKey(operations []Operation, past *KeyPast) []Operation {
	c.loadBounds(operations)
	keptTime, isRegister := c.SettledTime, true
	for _, bounds := range c.bounds {
		operation := &operations[bounds.index]
		operation.setFinding(findingSettled, bounds.isSettledAt(c.SettledTime))
		isRegister = isRegister && operation.isRegister()
		if c.MayLag[bounds.address] {
			keptTime = c.SettledTime - maxReplicationLag
		}
	}
	if !isRegister && !past.HasDropped && len(operations) <= maxWholeCount {
		return slices.DeleteFunc(operations, func(read Operation) bool {
			return read.hasFinding(findingSettled) && read.dependsOnSnapshot()
		})
	}
	forgotten := operationBounds{end: math.MinInt64}
	for region := range c.listRegions {
		if last := c.compactRegion(operations, region, keptTime); last.end > forgotten.end {
			forgotten = last
		}
	}
	if !isRegister {
		c.keepQueuedElements(operations)
	}
	if excess := c.dropExcess(operations, keptTime, past); excess.end > forgotten.end {
		forgotten = excess
	}
	if forgotten.end != math.MinInt64 {
		c.forgetMutations(operations, past, forgotten)
	}
	return c.removeOperations(operations)
}

// compactRegion returns the bounds of the mutation up to whose end an operation may have observed one that is not kept.
func (c *Compactor) compactRegion(operations []Operation, region []operationBounds, keptTime int64) (forgotten operationBounds) {
	last, hasExpiry := operationBounds{start: math.MinInt64}, false
	if index := slices.IndexFunc(region, func(bounds operationBounds) bool {
		return bounds.end < keptTime && operations[bounds.index].changesValue() && !operations[bounds.index].hasFlag(flagUncertain)
	}); index >= 0 {
		last = region[index]
	}
	c.startRegion()
	forgotten.end = math.MinInt64
	for _, bounds := range region {
		operation := &operations[bounds.index]
		isKept := !bounds.isSettledAt(keptTime)
		switch {
		case operation.hasFlag(flagExpires) && !hasExpiry:
			isKept, hasExpiry = true, true
		case isKept || operation.dependsOnSnapshot():
		case operation.leavesTrace():
			isKept = bounds.end >= last.start
		default:
			isKept = (bounds.end >= last.start || operation.isSubscription()) && !c.isRepeated(operation) || bounds.isInitialRead
		}
		c.isKept[bounds.index] = isKept
		if !isKept && operation.leavesTrace() {
			forgotten = last
		}
	}
	return forgotten
}

// keepQueuedElements makes the kept operations a history of the same queue: it keeps the pushes that no pop has
// matched, and both or neither of a pair. A pop takes the earliest push of its element, which the clocks may put after
// it.
func (c *Compactor) keepQueuedElements(operations []Operation) {
	queued := append(c.remaining[:0], c.bounds...)
	slices.SortStableFunc(queued, func(first, second operationBounds) int {
		return cmp.Compare(second.start, first.start)
	})
	pushes, pops := map[Digest][]operationBounds{}, map[Digest][]operationBounds{}
	keepPair := func(first, second operationBounds) {
		isKept := c.isKept[first.index] || c.isKept[second.index]
		c.isKept[first.index], c.isKept[second.index] = isKept, isKept
	}
	deletionTime := int64(math.MinInt64)
	for _, bounds := range slices.Backward(queued) {
		switch operation := &operations[bounds.index]; {
		case operation.Kind == protocol.KindPush:
			early := pops[operation.Installed]
			for len(early) > 0 && early[0].end < bounds.start {
				early = early[1:]
			}
			if pops[operation.Installed] = early; len(early) > 0 {
				keepPair(early[0], bounds)
				pops[operation.Installed] = early[1:]
			} else {
				pushes[operation.Installed] = append(pushes[operation.Installed], bounds)
			}
		case operation.Kind == protocol.KindPop && operation.Observed.isContent():
			earlier := pushes[operation.Observed]
			for len(earlier) > 0 && earlier[0].end < deletionTime {
				earlier = earlier[1:]
			}
			if pushes[operation.Observed] = earlier; len(earlier) > 0 {
				keepPair(earlier[0], bounds)
				pushes[operation.Observed] = earlier[1:]
			} else {
				pops[operation.Observed] = append(pops[operation.Observed], bounds)
			}
		case operation.Kind == protocol.KindDelete && operation.Field == 0 && operation.getState() == digestAbsent &&
			bounds.end < NoEnd && operation.Address == queued[0].address:
			deletionTime = bounds.start
		}
	}
	for _, unmatched := range pushes {
		for _, bounds := range unmatched {
			c.isKept[bounds.index] = c.isKept[bounds.index] || bounds.end >= deletionTime
		}
	}
	c.remaining = queued
}

// dropExcess applies the limits. It returns the bounds of the mutation that ends last among those that it drops.
func (c *Compactor) dropExcess(operations []Operation, keptTime int64, past *KeyPast) (forgotten operationBounds) {
	forgotten.end = math.MinInt64
	dropOperation := func(bounds operationBounds) {
		c.isKept[bounds.index] = false
		if operation := &operations[bounds.index]; operation.leavesTrace() && bounds.end < NoEnd {
			// The search passes the pop of an element that it lacks.
			if past.isInexact = past.isInexact || !operation.isQueued(); bounds.end > forgotten.end {
				forgotten = bounds
			}
		}
	}
	remaining, maxCount := c.remaining[:0], maxKeptCount
	if len(operations) > maxCount && slices.ContainsFunc(operations,
		func(other Operation) bool { return other.isQueued() }) {
		maxCount = maxKeptQueuedCount
	}
	for region := range c.listRegions {
		readCount, mutationCount, unansweredCount := maxKeptReadCount, maxKeptMutationCount, maxKeptUnansweredCount
		for _, bounds := range region {
			operation, freeCount := &operations[bounds.index], &readCount
			switch {
			case !c.isKept[bounds.index] || !bounds.isSettledAt(keptTime):
				continue
			case operation.isQueued() || operation.isSubscription():
				freeCount = new(1)
			case operation.IsMutation() && bounds.end < NoEnd:
				freeCount = &mutationCount
			case operation.IsMutation() && bounds.start > keptTime-lateEffectHorizon:
				continue
			case operation.IsMutation():
				freeCount = &unansweredCount
			}
			*freeCount--
			if *freeCount < 0 {
				dropOperation(bounds)
			} else if len(operations) > maxCount {
				remaining = append(remaining, bounds)
			}
		}
	}
	if c.remaining = remaining; len(remaining) <= maxCount {
		return forgotten
	}
	slices.SortStableFunc(remaining, func(first, second operationBounds) int { return cmp.Compare(second.start, first.start) })
	for _, bounds := range remaining[maxCount:] {
		dropOperation(bounds)
	}
	return forgotten
}

func (c *Compactor) forgetMutations(operations []Operation, past *KeyPast, forgotten operationBounds) {
	for _, bounds := range slices.Backward(c.bounds) {
		switch operation := &operations[bounds.index]; {
		case !c.isKept[bounds.index] && operation.leavesTrace():
			c.Dropped.addMutation(operation)
			if operation.Installed.isContent() {
				copy(past.recentValues[1:], past.recentValues[:])
				past.recentValues[0] = getValueTag(operation.Field, operation.Installed)
			}
		case bounds.start <= forgotten.end && !bounds.isInitialRead && operation.Kind != protocol.KindPop:
			if operation.ForgetObservation(); operation.Kind == protocol.KindPush { // the length counts elements that are gone
				operation.setOperand(operandNone, 0)
			}
		}
	}
	if past.HasDropped {
		if earlierTime, _ := c.GetClock(past.Process).ConvertTime(past.Time); earlierTime >= forgotten.end {
			return
		}
	}
	past.HasDropped, past.Process, past.Time = true, operations[forgotten.index].Process, operations[forgotten.index].End
}

// IsDistant reports whether PrepareKey has left the operation to OrderAcrossWindows.
func (o *Operation) IsDistant() bool { return o.hasFinding(findingDistant) }

// KeyPreparer takes the operations that a period loads, on the common clock.
type KeyPreparer struct {
	// CrossTimes is indexed by address. Up to that time an operation that the period does not load may have changed any key.
	CrossTimes   []int64
	GetPlacement func(process uint32, index int64) Placement
	Dropped      *DroppedValues
	// MinSpan is the time from an element of CrossTimes to the end of the period that has set it.
	MinSpan int64
}

// PrepareKey makes the operations of a key a history that is sound by itself. The settled ones that may have been superseded unseen
// become distant, and those that may have met a missing mutation lose their values. droppedTime
// is past.Time on the common clock, or math.MinInt64.
func (p *KeyPreparer) PrepareKey(operations []Operation, past *KeyPast, droppedTime int64) {
	crossTime, isInexact := int64(math.MinInt64), past.isInexact
	for index := range operations {
		crossTime = max(crossTime, p.CrossTimes[operations[index].Address])
		isInexact = isInexact || past.HasDropped && !operations[index].isRegister() && !operations[index].isQueued()
	}
	if past.HasDropped {
		p.Dropped.MarkRepeated(operations)
	} else if crossTime == math.MinInt64 {
		return
	}
	if crossTime != math.MinInt64 {
		crossTime = lowerCrossTime(operations, crossTime)
	}
	unseenTime := max(crossTime, markDistant(operations, crossTime, isInexact))
	if isInexact {
		unseenTime = max(unseenTime, droppedTime)
	}
	for index := range operations {
		operation := &operations[index]
		start := operation.Start
		if placementIndex, isSet := operation.GetPlacementIndex(); isSet {
			start = min(start, p.GetPlacement(operation.Process, placementIndex).Start)
		}
		if operation.ClockError != UnknownError { // which the only host of a run has
			start -= 2 * int64(operation.ClockError)
		}
		switch {
		case operation.IsDistant() || operation.hasFlag(flagWaits) || operation.Kind == protocol.KindDeliver:
		case start <= unseenTime && operation.End != NoEnd && operation.Kind != protocol.KindPop:
			operation.ForgetObservation()
			if operation.isQueued() && !isInexact {
				operation.setOperand(operandNone, 0)
			} else if !p.isSpanning(operation, unseenTime) || !isObservedAfter(operations, operation, unseenTime+p.MinSpan) {
				operation.Installed = digestUnknown
			}
		case start <= droppedTime && operation.mayShowDroppedValue():
			operation.ForgetObservation()
		}
	}
}

// mayShowDroppedValue follows DroppedValues.MarkRepeated.
func (o *Operation) mayShowDroppedValue() bool {
	isNewContent := o.isRegister() && o.Observed.isContent() && !o.hasFinding(findingRepeated)
	return !isNewContent && !o.hasFinding(findingSettled) && o.Kind != protocol.KindPop
}

// markDistant returns the last End of a distant mutation. What may still change the key later stays in the search.
func markDistant(operations []Operation, crossTime int64, isInexact bool) (endTime int64) {
	endTime = math.MinInt64
	var isWritten map[Digest]bool
	for index := range operations {
		operation := &operations[index]
		if !operation.hasFinding(findingSettled) || !isInexact && operation.Start > crossTime ||
			operation.isQueued() && !isInexact || operation.End == NoEnd || operation.hasFlag(flagExpires) ||
			operation.isSubscription() {
			continue
		}
		operation.setFinding(findingDistant, true)
		if !operation.IsMutation() {
			continue
		}
		if isWritten == nil {
			isWritten = map[Digest]bool{}
		}
		endTime, isWritten[operation.Installed] = max(endTime, operation.End), true
		isWritten[digestUnknown] = isWritten[digestUnknown] || !operation.Installed.isDefinite()
	}
	for index := 0; isWritten != nil && index < len(operations); index++ {
		if operation := &operations[index]; operation.Observed.isContent() && (isWritten[digestUnknown] || isWritten[operation.Observed]) {
			operation.setFinding(findingRepeated, true)
		}
	}
	return endTime
}

// operationBounds are the times between which an operation certainly took effect.
type operationBounds struct {
	start, end int64
	field      uint64
	address    uint32
	index      int32
	// isInitialRead marks the earliest of an address and field, if it precedes every mutation.
	isInitialRead bool
}

type actorField struct {
	process uint32
	thread  uint16
	flags   flags
	kind    protocol.Kind
}

// loadBounds sorts by address and field, and then from the latest start to the earliest.
func (c *Compactor) loadBounds(operations []Operation) {
	c.bounds, c.isKept = slices.Grow(c.bounds[:0], len(operations)), append(c.isKept[:0], make([]bool, len(operations))...)
	firstClock := c.GetClock(operations[0].Process).HostClock
	c.hasHosts = slices.ContainsFunc(operations, func(operation Operation) bool {
		return c.GetClock(operation.Process).HostClock != firstClock
	})
	for index := range operations {
		operation := &operations[index]
		placement, slack := operation.GetPlacement(), int64(0)
		if placement.convertTimes(c.GetClock(operation.Process)); c.hasHosts {
			slack = int64(placement.ClockError)
		}
		c.bounds = append(c.bounds, operationBounds{placement.Start - slack, placement.End + slack, operation.Field, operation.Address,
			int32(index), false})
	}
	slices.SortFunc(c.bounds, func(first, second operationBounds) int {
		switch {
		case first.address != second.address:
			return cmp.Compare(first.address, second.address)
		case first.field != second.field:
			return cmp.Compare(first.field, second.field)
		case first.start != second.start:
			return cmp.Compare(second.start, first.start)
		default:
			a, b := &operations[first.index], &operations[second.index]
			return cmp.Or(cmp.Compare(second.end, first.end), cmp.Compare(b.Effect, a.Effect), cmp.Compare(b.Access, a.Access),
				cmp.Compare(b.Installed, a.Installed), cmp.Compare(b.Process, a.Process))
		}
	})
	for region := range c.listRegions {
		first := &region[len(region)-1]
		first.isInitialRead = !slices.ContainsFunc(region, func(other operationBounds) bool {
			return other.start <= first.end && operations[other.index].IsMutation()
		})
	}
}

// listRegions iterates over the bounds of each address and field.
func (c *Compactor) listRegions(yield func([]operationBounds) bool) {
	for start, end := 0, 0; start < len(c.bounds); start = end {
		for end < len(c.bounds) && c.bounds[end].address == c.bounds[start].address && c.bounds[end].field == c.bounds[start].field {
			end++
		}
		if !yield(c.bounds[start:end]) {
			return
		}
	}
}

// isRepeated reports whether the actor of an operation has a later one of the same kind in the current region.
func (c *Compactor) isRepeated(operation *Operation) bool {
	key := actorField{operation.Process, operation.Thread, operation.flags & (flagUncertain | flagExpires), operation.Kind}
	if c.isSeen[key] {
		return true
	}
	c.isSeen[key] = true
	return false
}

func (c *Compactor) startRegion() {
	const maxReusedCount = 8 // clearing a map costs its capacity
	if c.isSeen == nil || len(c.isSeen) > maxReusedCount {
		c.isSeen = map[actorField]bool{}
	}
	clear(c.isSeen)
}

func (c *Compactor) removeOperations(operations []Operation) []Operation {
	kept := operations[:0]
	for index := range operations {
		if c.isKept[index] {
			kept = append(kept, operations[index])
		}
	}
	return kept
}

// CompactShared is CompactKey for the results of ConvertToShared, which are ordered by time alone. It
// keeps the last settled operation of each actor, kind and path.
func (c *Compactor) CompactShared(operations []Operation) []Operation {
	if len(operations) == 1 {
		return operations
	}
	c.loadBounds(operations)
	for region := range c.listRegions {
		c.startRegion()
		for _, bounds := range region {
			c.isKept[bounds.index] = bounds.end >= c.SettledTime || !c.isRepeated(&operations[bounds.index])
		}
	}
	return c.removeOperations(operations)
}
