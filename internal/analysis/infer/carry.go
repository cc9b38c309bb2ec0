package infer

import (
	"cmp"
	"math"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/event"
)

// A long run is ordered in periods of time. This file has what a period needs to take over from earlier ones: operations
// that keep the times of their host, the part of a key's history that can still matter, and the findings that must not change.

// NewLocalClock returns a clock that leaves times as they are, for operations that ConvertTimes converts later.
func NewLocalClock() *HostClock { return &HostClock{points: []clockPoint{{}}} }

// NewRecentHostClocks is NewHostClocks with the reference that most hosts have measured lately,
// since the error bounds grow without limit once the reference is lost.
func NewRecentHostClocks(log event.Log) map[string]*HostClock {
	const recentCount = 6
	return newHostClocks(log, recentCount)
}

func (p *Placement) convertTimes(clock *ClockCursor) {
	isAnswered := p.End != NoEnd
	if p.Start, p.ClockError = clock.ConvertTime(p.Start); isAnswered {
		end, clockError := clock.ConvertTime(p.End)
		p.End, p.ClockError = max(end, p.Start), max(clockError, p.ClockError)
	}
}

// ConvertTimes returns the placement on the common clock, in a process with another index.
func (p Placement) ConvertTimes(clock *ClockCursor, process uint32) Placement {
	p.convertTimes(clock)
	p.Process = process
	return p
}

// ConvertTimes is Placement.ConvertTimes.
func (r Release) ConvertTimes(clock *ClockCursor, process uint32) Release {
	r.Placement, r.host = r.Placement.ConvertTimes(clock, process), clock.Host
	r.lockTime, _ = clock.ConvertTime(r.lockTime)
	return r
}

// ConvertTimes converts an operation whose times are those of NewLocalClock.
func (o *Operation) ConvertTimes(clock *ClockCursor) {
	placement := o.GetPlacement()
	placement.convertTimes(clock)
	o.Start, o.End, o.ClockError, o.Host = placement.Start, placement.End, placement.ClockError, clock.Host
	if o.hasOperand(operandSnapshotTime) {
		o.operand, _ = clock.ConvertTime(o.operand)
	}
}

// ForgetObservation is for an operation that may have observed a write which its group lacks.
func (o *Operation) ForgetObservation() {
	if o.Observed = digestUnknown; o.Kind == protocol.KindRead {
		if o.Installed = digestUnknown; o.hasOperand(operandLength) {
			o.setOperand(operandNone, 0)
		}
	}
}

// ForgetUnexplained takes the operations of one key. Those that end after frontier forget a value that nothing else
// has written or observed, since its write may not be saved or answered yet.
func ForgetUnexplained(operations []Operation, frontier int64) {
	isSuspect := func(operation Operation) bool { return operation.End > frontier && operation.Observed.isDefinite() }
	if !slices.ContainsFunc(operations, isSuspect) {
		return
	}
	isKnown := map[Digest]bool{}
	for index := range operations {
		if operation := &operations[index]; operation.IsMutation() {
			isKnown[operation.Installed] = true
		} else if operation.End <= frontier {
			isKnown[operation.Observed] = true
		}
	}
	for index := range operations {
		if operation := &operations[index]; isSuspect(*operation) && !isKnown[operation.Observed] && operation.hasPlainValues() {
			operation.ForgetObservation()
		}
	}
}

// Findings are the conclusions about an address that apply to all its operations.
type Findings uint8

// The findings. FindingChange is a value that no write explains, whatever the Survey made of it.
const (
	FindingStale Findings = 1 << iota
	FindingUnknownWriter
	FindingFed
	FindingContested
	FindingChange
)

// ListFindings returns the findings by index in Context.Addresses, after all operations have been ordered.
func (s *Survey) ListFindings() []Findings {
	hasChange := map[*Address]bool{}
	for _, changes := range s.changes {
		for _, found := range changes {
			hasChange[found.address] = true
		}
	}
	findings := make([]Findings, len(s.context.Addresses))
	for index, address := range s.context.Addresses {
		for finding, isFound := range map[Findings]bool{
			FindingStale: address.HasStaleReads || s.stale[address], FindingUnknownWriter: address.hasUnknownWriter ||
				s.hasUnknownWriter[address.ComponentID],
			FindingFed: address.isFed, FindingContested: len(s.contested) > 0 &&
				s.addressCounts[address.Protocol] > 1, FindingChange: hasChange[address],
		} {
			if isFound {
				findings[index] |= finding
			}
		}
	}
	return findings
}

// DroppedValues is a Bloom filter of the values that dropped mutations have installed, none of which is unique any longer.
// A false positive only withdraws a proof. The zero value is empty.
type DroppedValues struct{ words []uint64 }

// droppedWordCount gives 64 filters a false positive rate of 1% at 25 million writes.
const droppedWordCount = 1 << 16

func locateValue(operation *Operation, value Digest) (index, mask uint64) {
	return LocateHash(CombineHashes(operation.Key, uint64(value)), droppedWordCount)
}

// HashWrittenValue returns a hash of the key, the field and the content or element that a mutation adds, or 0 if there is none.
// isUnknown means that it may have stored any.
func (o *Operation) HashWrittenValue() (hash uint64, isUnknown bool) {
	switch {
	case !o.changesValue() || o.Kind == protocol.KindPop:
		return 0, false
	case !o.Installed.isContent():
		return 0, !o.Installed.isDefinite() && o.Kind != protocol.KindCounter
	default:
		return mixBits(CombineHashes(o.Key+o.Field, uint64(o.Installed))), false
	}
}

// LocateHash returns the word and the bits of a hash in a Bloom filter of wordCount words.
func LocateHash(hash, wordCount uint64) (index, mask uint64) {
	hash = mixBits(hash)
	return hash % wordCount, 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

func (d *DroppedValues) addMutation(mutation *Operation) {
	if d.words == nil {
		d.words = make([]uint64, droppedWordCount)
	}
	value := mutation.Installed
	if !value.isDefinite() {
		value = digestUnknown
	}
	index, mask := locateValue(mutation, value)
	d.words[index] |= mask
}

func (d *DroppedValues) hasValue(operation *Operation, value Digest) bool {
	index, mask := locateValue(operation, value)
	return d.words[index]&mask == mask
}

// MarkRepeated takes the operations of a key that has dropped a mutation.
func (d *DroppedValues) MarkRepeated(operations []Operation) {
	hasUnknownValue := d.hasValue(&operations[0], digestUnknown)
	for index := range operations {
		if operation := &operations[index]; operation.Observed.isContent() {
			operation.setFinding(findingRepeated, hasUnknownValue || d.hasValue(operation, operation.Observed))
		}
	}
}

// Compactor removes the operations of a key that cannot matter to any that starts later. It reuses its buffers.
type Compactor struct {
	// GetClock returns the clock of an operation's process. The operations have the times of NewLocalClock.
	GetClock func(process uint32) *ClockCursor
	// IsCompactable is indexed by address.
	IsCompactable []bool
	// SettledTime is the common time before which every operation that will ever be added has started.
	SettledTime int64
	Dropped     *DroppedValues

	bounds   []operationBounds
	isKept   []bool
	isSeen   map[actorField]bool
	hasHosts bool
}

// operationBounds are the times between which an operation certainly took effect.
type operationBounds struct {
	start, end int64
	field      uint64
	address    uint32
	index      int32
}

type actorField struct {
	process uint32
	thread  uint16
	flags   flags
	kind    protocol.Kind
}

// loadBounds sorts by address and field, and then from the latest start to the earliest.
func (c *Compactor) loadBounds(operations []Operation) {
	c.bounds, c.isKept = c.bounds[:0], append(c.isKept[:0], make([]bool, len(operations))...)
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
			int32(index)})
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
				cmp.Compare(b.Installed, a.Installed))
		}
	})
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

// isRegister reports whether an operation depends on no more than the state that the last mutation left.
func (o *Operation) isRegister() bool {
	return (o.hasPlainValues() || o.Kind == protocol.KindCounter && !o.hasFlag(flagWide) && !o.hasOperand(operandStoreRevision)) &&
		!o.isSubscription() &&
		!o.hasFlag(flagOpaque|flagAfterSnapshot) && !o.hasOperand(operandPlacementIndex) && !o.hasOperand(operandSnapshotTime)
}

// CompactKey keeps, of each field, the last mutation that is settled and whatever does not end before it, except for a
// settled read that its actor has repeated. It also keeps the read of the initial value, and the last start of an expiry.
// isComplete is false if it keeps the whole history because that may matter, and hasDropped says that a mutation is gone.
func (c *Compactor) CompactKey(operations []Operation) (kept []Operation, isComplete, hasDropped bool) {
	if slices.ContainsFunc(operations, func(operation Operation) bool {
		return !operation.isRegister() ||
			!c.IsCompactable[operation.Address]
	}) {
		return operations, false, false
	}
	if len(operations) == 1 {
		return operations, true, false
	}
	c.loadBounds(operations)
	forgottenTime := int64(math.MinInt64)
	for region := range c.listRegions {
		forgottenTime = max(forgottenTime, c.compactRegion(operations, region))
	}
	for region := range c.listRegions {
		for rank, bounds := range region {
			operation := &operations[bounds.index]
			if isInitial := rank == len(region)-1 && !operation.IsMutation(); isInitial {
				c.isKept[bounds.index] = true
			} else if bounds.start <= forgottenTime {
				operation.ForgetObservation()
			}
		}
	}
	return c.removeOperations(operations), true, forgottenTime != math.MinInt64
}

// compactRegion returns the time up to which an operation may have observed a mutation that is not kept.
func (c *Compactor) compactRegion(operations []Operation, region []operationBounds) (forgottenTime int64) {
	last, hasExpiry := operationBounds{start: math.MinInt64}, false
	if index := slices.IndexFunc(region, func(bounds operationBounds) bool {
		return bounds.end < c.SettledTime && operations[bounds.index].IsMutation() && !operations[bounds.index].hasFlag(flagUncertain)
	}); index >= 0 {
		last = region[index]
	}
	c.startRegion()
	forgottenTime = math.MinInt64
	for _, bounds := range region {
		operation := &operations[bounds.index]
		isKept := bounds.end >= last.start && (operation.IsMutation() || bounds.end >= c.SettledTime || !c.isRepeated(operation))
		if operation.hasFlag(flagExpires) && !hasExpiry {
			isKept, hasExpiry = true, true
		}
		if c.isKept[bounds.index] = isKept; !isKept && operation.IsMutation() {
			forgottenTime = last.end
			c.Dropped.addMutation(operation)
		}
	}
	return forgottenTime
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
