package infer

import (
	"slices"
	"sort"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/base/spill"
)

const (
	// maxScanCount bounds the writes that are examined on each side of one operation.
	maxScanCount = 128
	// lateEffectHorizon is how long an unanswered write competes with answered writes of
	// the same value. It explains a read that nothing else does at any later time.
	lateEffectHorizon = int64(10 * time.Second)
)

// Values of entry.source other than the index of a write.
const (
	sourceAmbiguous = -1 - iota // several writes fit, or nothing was observed
	sourceInitial               // the state before the first recorded write
	sourceUnknown               // an unrecorded writer, or expiry
)

// entry is what the analysis found out about one operation.
type entry struct {
	// source is the only write that can have produced what the operation observed.
	source int32
	// producer is the push that a pop must follow, or -1.
	producer int32
	// observerCount is the number of operations whose source this is.
	observerCount int32
	// earliestEnd and latestStart are operations among this one and its observers.
	earliestEnd, latestStart int32
	// isExcluded keeps the operation out of the linearization.
	isExcluded bool
	// isProven means that the edge from source has been emitted.
	isProven bool
	// isUnique means that no other write of the key than uniqueWrite has the observed value.
	isUnique bool
	// isUnexplained means that no write has it.
	isUnexplained bool
	uniqueWrite   int32
	candidates    candidates
}

// candidates describes the certain writes that match what an operation observed, did not follow it,
// and were not overwritten before it.
type candidates struct {
	// write is one of them. count is at most 2, or else tooManyWrites.
	write        int32
	count        int8
	canBeInitial bool
}

// tooManyWrites means that more than maxScanCount writes overlap the operation.
const tooManyWrites = -1

// history is the analysis of one key's values.
type history struct {
	entries []entry
	// elements has what each push or pop of a queue carried.
	elements []Digest
	// writes are the mutations that certainly applied. prefixEnds[i] is the latest End in writes[:i+1].
	writes     []int32
	prefixEnds []int64
	// uncertainWrites may have applied. values holds the mutations of both kinds.
	uncertainWrites []int32
	values          valueIndex

	initial              Digest
	initialObserverCount int32
	isInitialObserved    bool
	hasUnknownSource     bool
	hasStaleRead         bool
	isQueue              bool

	// capacity is the size of the largest group since the buffers were freed.
	capacity        int
	entryBuffer     spill.Buffer[entry]
	writeBuffer     spill.Buffer[int32]
	prefixEndBuffer spill.Buffer[int64]
}

func (o *Orderer) resetHistory() {
	h, operationCount := &o.history, len(o.operations)
	h.entries, h.capacity = h.entryBuffer.Resize(operationCount), max(h.capacity, operationCount)
	h.writes, h.prefixEnds = h.writeBuffer.Resize(operationCount)[:0], h.prefixEndBuffer.Resize(operationCount)[:0]
	h.uncertainWrites, h.elements, h.initial, h.initialObserverCount = h.uncertainWrites[:0], h.elements[:0], digestAbsent, 0
	h.isInitialObserved, h.hasUnknownSource, h.hasStaleRead, h.isQueue = false, false, false, false
	o.forEachRange(func(start, end int32) {
		for index := start; index < end; index++ {
			current := &h.entries[index]
			*current = entry{}
			current.source, current.producer, current.earliestEnd, current.latestStart = sourceAmbiguous, -1, index, index
		}
	})
}

func (h *history) freeBuffers() {
	spill.FreeBuffers(&h.entryBuffer, &h.writeBuffer, &h.prefixEndBuffer, &h.values.added, &h.values.sorted, &h.values.offsets)
	*h = history{}
}

// findSources decides, for each operation that observed a state, which write produced it.
func (o *Orderer) findSources() {
	h := &o.history
	o.equateAbsentWithZero()
	o.indexWrites()
	if h.isQueue {
		return
	}
	o.proveUniqueValues()
	o.forEachRange(func(start, end int32) {
		nextWrite, _ := slices.BinarySearch(h.writes, start)
		for index := start; index < end; index++ {
			if nextWrite < len(h.writes) && h.writes[nextWrite] < index {
				nextWrite++
			}
			if o.operations[index].Observed != digestUnknown && !h.entries[index].isExcluded {
				h.entries[index].candidates = o.findCandidates(index, nextWrite)
			}
		}
	})
	o.startPass()
	for index := range int32(len(o.operations)) {
		operation, current := &o.operations[index], &h.entries[index]
		if operation.Observed == digestUnknown || current.isExcluded {
			continue
		}
		found := current.candidates
		if found.count == tooManyWrites {
			found = o.findUniqueCandidate(index)
		}
		if found.count == 0 {
			o.explainObservation(index, found.canBeInitial)
		} else if found.count == 1 && !o.mayObserveEarlierWrite(index) && !o.hasUncertainRival(operation) && (!found.canBeInitial || o.excludesInitial(index)) {
			current.source = found.write
		}
		o.addObserver(index)
	}
}

// equateAbsentWithZero handles counters, which treat an absent key as 0.
func (o *Orderer) equateAbsentWithZero() {
	zero := digestContent([]byte("0"))
	if o.kinds&(1<<protocol.KindCounter) == 0 || !slices.ContainsFunc(o.operations, func(operation Operation) bool {
		return operation.Kind == protocol.KindCounter && operation.Observed == zero
	}) {
		return
	}
	o.history.initial = zero
	for index := range o.operations {
		for _, digest := range []*Digest{&o.operations[index].Observed, &o.operations[index].Installed} {
			if *digest == digestAbsent {
				*digest = zero
			}
		}
	}
}

func (o *Orderer) indexWrites() {
	h, latestEnd, mutations := &o.history, int64(-NoEnd), o.history.values.added.Resize(len(o.operations))[:0]
	for index := range int32(len(o.operations)) {
		switch operation := &o.operations[index]; {
		case !operation.IsMutation():
			// An unanswered read observed nothing.
			h.entries[index].isExcluded = h.entries[index].isExcluded || operation.End == NoEnd
			continue
		case operation.End == NoEnd:
			h.uncertainWrites, h.entries[index].isExcluded = append(h.uncertainWrites, index), true
		default:
			if operation.hasFlag(flagUncertain) { // it may have left the old value
				operation.Installed = digestUnknown
			}
			latestEnd = max(latestEnd, operation.End)
			h.writes, h.prefixEnds = append(h.writes, index), append(h.prefixEnds, latestEnd)
		}
		mutations = append(mutations, valueKey{o.operations[index].Installed, index})
	}
	h.values.setWrites(mutations)
}

// findCandidates only reads the history. writes[nextWrite:] start after the operation.
func (o *Orderer) findCandidates(index int32, nextWrite int) (found candidates) {
	h, operation := &o.history, &o.operations[index]
	var overwrite *Operation // the write that started last among those before the operation
	for position := nextWrite - 1; position >= 0 && found.count < 2; position-- {
		if overwrite != nil && h.prefixEnds[position]+o.slack < overwrite.Start {
			break
		}
		if nextWrite-position > maxScanCount {
			return candidates{count: tooManyWrites}
		}
		write := &o.operations[h.writes[position]]
		if matchDigests(write.Installed, operation.Observed) && (overwrite == nil || !isBefore(write, overwrite)) {
			found.write, found.count = h.writes[position], found.count+1
		}
		if overwrite == nil && isBefore(write, operation) {
			overwrite = write
		}
	}
	for scanCount, position := range h.writes[nextWrite:] {
		write := &o.operations[position]
		if write.Start > operation.End+o.slack || found.count >= 2 {
			break
		}
		if scanCount > maxScanCount {
			return candidates{count: tooManyWrites}
		}
		if position != index && matchDigests(write.Installed, operation.Observed) && !isBefore(operation, write) {
			found.write, found.count = position, found.count+1
		}
	}
	found.canBeInitial = overwrite == nil
	return found
}

// findUniqueCandidate replaces findCandidates when too many writes overlap the operation.
func (o *Orderer) findUniqueCandidate(index int32) candidates {
	switch current := &o.history.entries[index]; {
	case !current.isUnique:
		return candidates{count: 2}
	case o.history.entries[current.uniqueWrite].isExcluded:
		return candidates{}
	default:
		return candidates{write: current.uniqueWrite, count: 1}
	}
}

// excludesInitial reports whether an operation that overlaps the first write of its value
// is unlikely to have observed the initial state instead.
func (o *Orderer) excludesInitial(index int32) bool {
	h, observed := &o.history, o.operations[index].Observed
	if matchDigests(h.initial, observed) {
		return false
	}
	return h.isInitialObserved || h.entries[index].isUnique
}

// findUncertainWrite returns the latest unanswered write of value that the operation may
// have observed, or -1. If isUnused, it skips those that an earlier operation observed.
func (o *Orderer) findUncertainWrite(operation *Operation, value Digest, isUnused bool) int32 {
	uncertain := o.history.uncertainWrites
	end := sort.Search(len(uncertain), func(position int) bool { return o.operations[uncertain[position]].Start > operation.End+o.slack })
	for _, index := range slices.Backward(uncertain[max(end-maxScanCount, 0):end]) {
		write := &o.operations[index]
		if write.Installed == value && write != operation && !isBefore(operation, write) && (!isUnused || o.history.entries[index].isExcluded) {
			return index
		}
	}
	return -1
}

func (o *Orderer) hasUncertainRival(operation *Operation) bool {
	if len(o.history.uncertainWrites) == 0 {
		return false
	}
	rival := o.findUncertainWrite(operation, operation.Observed, false)
	return rival >= 0 && operation.Start-o.operations[rival].Start < lateEffectHorizon
}

// mayObserveEarlierWrite reports whether the times say nothing about which write of its value a read
// observed, because it may come from a snapshot or a replica.
func (o *Orderer) mayObserveEarlierWrite(index int32) bool {
	return o.operations[index].hasFlag(flagMayBeStale) && !o.history.entries[index].isUnique
}

// explainObservation finds the source of a state that no certain write can have left.
func (o *Orderer) explainObservation(index int32, canBeInitial bool) {
	h, operation, current := &o.history, &o.operations[index], &o.history.entries[index]
	canBeInitial = canBeInitial && !h.hasUnknownSource
	if canBeInitial && matchDigests(h.initial, operation.Observed) {
		current.source, h.isInitialObserved = sourceInitial, true
		o.emitValueToken(operation, operation.Observed, false)
		return
	}
	if o.attributeToUncertainWrite(index, canBeInitial) {
		return
	}
	earlier := h.values.listWrites(operation.Observed)
	earlier = earlier[:sort.Search(len(earlier), func(position int) bool { return earlier[position].index >= index })]
	switch {
	case canBeInitial && !h.isInitialObserved:
		current.source, h.initial, h.isInitialObserved = sourceInitial, operation.Observed, true
	case !operation.IsMutation() && operation.Observed.isContent() && (len(earlier) > 0 || operation.Observed == h.initial):
		// A replica served an overwritten value. The read follows its write, and precedes nothing.
		current.isExcluded, h.hasStaleRead = true, true
		if len(earlier) > 0 && !current.isProven {
			write := earlier[len(earlier)-1].index
			graded := gradeByTime(RuleWriteRead, &o.operations[write], operation)
			if o.mayObserveEarlierWrite(index) {
				graded = grade{RuleWriteRead, Guess, BasisRepeatedValue, 0}
			}
			o.addEdgeTo(write, index, graded)
		}
		return
	default:
		current.source, h.hasUnknownSource = sourceUnknown, true
	}
	o.emitValueToken(operation, operation.Observed, false)
}

// attributeToUncertainWrite makes an unanswered write the source, which shows that it
// took effect before the operation ended.
func (o *Orderer) attributeToUncertainWrite(index int32, canBeInitial bool) bool {
	h, operation := &o.history, &o.operations[index]
	source := o.findUncertainWrite(operation, operation.Observed, false)
	if source >= 0 && !h.entries[source].isExcluded && o.isOverwritten(source, index) {
		source = o.findUncertainWrite(operation, operation.Observed, true)
	}
	if source < 0 && (!canBeInitial || h.isInitialObserved) {
		source = o.findUncertainWrite(operation, digestUnknown, true)
	}
	if source < 0 {
		return false
	}
	if write := &o.operations[source]; h.entries[source].isExcluded {
		write.setFlag(flagAssumed, len(h.values.listWrites(operation.Observed)) != 1)
		h.entries[source].isExcluded, write.Installed, write.Observed = false, operation.Observed, digestUnknown
		write.End, write.flags = max(operation.End+o.slack, write.Start), write.flags|flagBlocking|flagUncertain
	}
	h.entries[index].source = source
	return true
}

// isOverwritten reports whether a certain write lies between a write and an operation.
func (o *Orderer) isOverwritten(write, index int32) bool {
	end, _ := slices.BinarySearch(o.history.writes, index)
	return slices.ContainsFunc(o.history.writes[max(end-maxScanCount, 0):end], func(other int32) bool {
		return isBefore(&o.operations[write], &o.operations[other]) && isBefore(&o.operations[other], &o.operations[index])
	})
}

func (o *Orderer) addObserver(index int32) {
	h := &o.history
	switch source := h.entries[index].source; {
	case source == sourceInitial:
		h.initialObserverCount++
	case source >= 0:
		write := &h.entries[source]
		write.observerCount++
		if o.operations[index].End < o.operations[write.earliestEnd].End {
			write.earliestEnd = index
		}
		if o.operations[index].Start > o.operations[write.latestStart].Start {
			write.latestStart = index
		}
	}
}
