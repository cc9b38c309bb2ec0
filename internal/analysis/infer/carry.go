package infer

import (
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/event"
)

// A long run is ordered in periods of time. This file has what a period needs to take over from earlier ones: operations
// that keep the times of their host, and the values that are gone.
// compactor.go has what remains of a key, and findings.go what holds for an address.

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
	return len(d.words) > 0 && d.words[index]&mask == mask
}

// MarkRepeated takes the operations of a key with KeyPast.HasDropped. The filter may still be empty, since
// Compactor.keepQueuedElements can keep every mutation that compactRegion has selected for removal.
func (d *DroppedValues) MarkRepeated(operations []Operation) {
	hasUnknownValue := d.hasValue(&operations[0], digestUnknown)
	for index := range operations {
		if operation := &operations[index]; operation.Observed.isContent() {
			operation.setFinding(findingRepeated, hasUnknownValue || d.hasValue(operation, operation.Observed))
		}
	}
}
