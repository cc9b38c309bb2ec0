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
	sourceUnknown               // a write of another region, an unrecorded writer, or expiry
	sourceIgnored               // the value says nothing about the position: it is stale, or revisions give that
)

// entry is what the analysis found out about one operation.
type entry struct {
	// region is an index into group.regions. The other indexes count from the start of that region.
	region int32
	// source is the only write that can have produced what the operation observed.
	source int32
	// producer is the push that a pop must follow, or -1.
	producer int32
	// observerCount is the number of operations whose source this is.
	observerCount int32
	// earliestEnd and latestStart are operations among this one and its observers.
	earliestEnd, latestStart int32
	// installedValue and observedValue are indexes into search.values plus 1, or 0.
	installedValue, observedValue int32
	// isExcluded keeps the operation out of the linearization.
	isExcluded bool
	// isTaken means that the search has put the operation into the linearization.
	isTaken bool
	// isPresumed means that source is only the most plausible write, which the grades ignore.
	isPresumed bool
	// hasRival means that a mutation of another region may have produced the observed value.
	hasRival bool
	// isProven means that the edge from source has been emitted.
	isProven bool
	// isUnique means that no other write of the key than uniqueWrite has the observed value.
	isUnique bool
	// hasTwin means that something other than this write has produced its value too.
	hasTwin bool
	// isUnexplained means that no write has it.
	isUnexplained bool
	uniqueWrite   int32
	candidates    candidates
}

// candidates describes the certain writes that match what an operation observed, did not follow it,
// and were not overwritten before it.
type candidates struct {
	// write is one of them. count is at most 2, or else tooManyWrites.
	write int32
	// overwrite is the write that started last among those before the operation, or -1.
	overwrite    int32
	count        int8
	canBeInitial bool
}

// tooManyWrites means that more than maxScanCount writes overlap the operation.
const tooManyWrites = -1

// summary is what the search and the grades need of the analysis of a region.
type summary struct {
	initial              Digest
	initialObserverCount int32
	// isInitialExcluded means that no unique value is the initial one.
	isInitialExcluded                 bool
	isInitialObserved                 bool
	hasUnknownSource                  bool
	mayBeStale, isQueue, hasRevisions bool
}

// history is the analysis of one region's values.
type history struct {
	*region
	entries []entry
	// writes are the mutations that certainly applied. prefixEnds[i] is the latest End in writes[:i+1].
	writes     []int32
	prefixEnds []int64
	// uncertainWrites may have applied. values holds the mutations of both kinds.
	uncertainWrites []int32
	values          valueIndex

	hasStaleRead bool
	// isInitialCertain means that only the initial state explains some observation of it.
	isInitialCertain bool
	// suspect is a state that no write explains and that may be the initial one, served late.
	suspect Digest
	// firstExpiry is the Start of the first operation after which the key may expire.
	firstExpiry int64

	writeBuffer     spill.Buffer[int32]
	prefixEndBuffer spill.Buffer[int64]
}

func (o *Orderer) resetHistory(regionIndex int32) {
	h, operationCount := &o.history, len(o.operations)
	h.writes, h.prefixEnds = h.writeBuffer.Resize(operationCount)[:0], h.prefixEndBuffer.Resize(operationCount)[:0]
	h.uncertainWrites, h.summary, h.suspect = h.uncertainWrites[:0], summary{initial: digestAbsent}, digestUnknown
	h.hasStaleRead, h.isInitialCertain = false, false
	o.forEachRange(func(start, end int32) {
		for index := start; index < end; index++ {
			operation, current := &o.operations[index], &h.entries[index]
			*current = entry{}
			current.region, current.source, current.producer, current.earliestEnd, current.latestStart = regionIndex, sourceAmbiguous, -1, index, index
			// A notification can lag without bound. An unanswered request of one key counts only once a read shows its effect.
			current.isExcluded = operation.Effect == 0 || operation.End == NoEnd && (!operation.hasFlag(flagWide) || !operation.IsMutation())
		}
	})
}

func (h *history) freeBuffers() {
	spill.FreeBuffers(&h.writeBuffer, &h.prefixEndBuffer, &h.values.added, &h.values.sorted, &h.values.offsets)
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
	values := o.findUniqueValues()
	o.forEachRange(func(start, end int32) {
		nextWrite, _ := slices.BinarySearch(h.writes, start)
		for index := start; index < end; index++ {
			if nextWrite < len(h.writes) && h.writes[nextWrite] < index {
				nextWrite++
			}
			if operation, current := &o.operations[index], &h.entries[index]; operation.Observed != digestUnknown && !current.isExcluded {
				if current.candidates = o.findCandidates(index, nextWrite, 0); current.candidates.count == tooManyWrites {
					current.candidates = o.findUniqueCandidate(index)
				}
				current.hasRival = operation.hasFlag(flagContested) || len(h.sides) > 0 && o.hasCoverRival(index)
			}
		}
	})
	for index := range int32(len(o.operations)) {
		if current := &h.entries[index]; current.candidates.count == 0 && o.operations[index].Observed != digestUnknown && !current.isExcluded {
			o.explainObservation(index)
		}
	}
	h.hasUnknownSource = h.hasUnknownSource || h.hasUnknownWriter
	h.isInitialExcluded = !h.hasUnknownSource && (values.isMonotonic || values.unexplainedCount == 1 && h.isInitialCertain)
	for index := range int32(len(o.operations)) {
		if !h.entries[index].isExcluded {
			o.selectSource(index)
		}
	}
	if !h.hasUnknownSource && (values.isMonotonic || values.unexplainedCount <= 1) {
		o.emitProvenEdges()
	}
}

// getOverwrite returns candidates.overwrite of an operation, or nil.
func (o *Orderer) getOverwrite(index int32) *Operation {
	if overwrite := o.history.entries[index].candidates.overwrite; overwrite >= 0 {
		return &o.operations[overwrite]
	}
	return nil
}

func (o *Orderer) hasCoverRival(index int32) bool {
	return o.hasCoverBetween(o.history.region, o.getOverwrite(index), &o.operations[index])
}

// selectSource makes the only candidate the source, unless something else may have produced the value.
func (o *Orderer) selectSource(index int32) {
	h, operation, current := &o.history, &o.operations[index], &o.history.entries[index]
	if h.hasStaleRead || h.suspect != digestUnknown && h.suspect == operation.Observed {
		operation.markStale()
	}
	h.mayBeStale = h.mayBeStale || operation.hasFlag(flagMayBeStale)
	if h.isInitialObserved && operation.Observed == h.initial || current.isUnique && h.entries[current.uniqueWrite].hasTwin {
		current.isUnique = false
	}
	if o.Part.isWindow && operation.hasFlag(flagMayBeStale) { // a write in an earlier window may have had the same value
		current.isUnique = false
	}
	found := current.candidates
	isDoubtful := found.count == 1 && (o.isDoubtfulSource(&o.operations[found.write], operation) || o.hasCascadeRival(index) || o.hasLateRival(index))
	if unique := &o.operations[current.uniqueWrite]; current.isUnique && (o.isDoubtfulSource(unique, operation) || !operation.IsMutation() && o.hasEarlierTwin(unique, operation)) {
		current.isUnique, isDoubtful = false, true
	}
	mayHaveExpired := operation.mayBeAbsent(operation.Observed) && operation.End >= h.firstExpiry
	if operation.hasFlag(flagWriteConflict) {
		current.source = o.findConflictingWrite(operation)
	} else if found.count == 1 && !current.hasRival && !mayHaveExpired && !o.hasUncertainRival(operation) &&
		(!found.canBeInitial || h.isInitialObserved && !matchDigests(h.initial, operation.Observed)) {
		// A writer that the recording lacks may repeat any value that the recorded ones repeat.
		current.source, current.isPresumed = found.write, isDoubtful || found.canBeInitial && !h.isInitialCertain || (h.hasUnknownSource || o.group.hasUnknownWriter) && !current.isUnique
	} else if found.count > 1 && !current.hasRival && !found.canBeInitial && operation.hasFlag(flagToken) && operation.Observed.isContent() {
		// The other candidates wrote unknown values, which are unlikely to equal a long one.
		if writes := h.values.listWrites(operation.Observed); len(writes) == 1 && o.isCandidate(writes[0].index, index) {
			current.source, current.isPresumed = writes[0].index, true
		}
	} else if current.source == sourceInitial {
		current.isPresumed = o.hasCascadeRival(index) || o.mayBeRestored(operation)
	}
	if current.source == sourceAmbiguous && found.count > 1 && !current.hasRival {
		o.presumeExactWrite(index)
	}
	o.addObserver(index)
}

// presumeExactWrite takes an operation with several candidates. If one stored matching content, and
// the others may not have applied at all, as after the error of a script, that one is the most plausible.
func (o *Orderer) presumeExactWrite(index int32) {
	h, operation := &o.history, &o.operations[index]
	isRefusal := operation.Observed == digestExists && operation.hasFlag(flagRejected)
	if !operation.Observed.isContent() && !isRefusal || operation.hasFlag(flagMayBeStale|flagWriteConflict) || o.context.getAddress(operation).HasDerivedState {
		return
	}
	nextWrite, _ := slices.BinarySearch(h.writes, index)
	found := o.findCandidates(index, nextWrite, flagUncertain)
	if found.count == 1 && o.operations[found.write].Installed.isContent() && (!found.canBeInitial || !h.isInitialObserved || !matchDigests(h.initial, operation.Observed)) {
		h.entries[index].source, h.entries[index].isPresumed = found.write, true
	}
}

// isDoubtfulSource reports whether the value of a write that overlaps observer shows nothing, because of a schema that the
// traffic lacks. A statement that outlasts a query may be waiting for a lock, while a trigger, a cascade or a view has
// stored its value. A sequence may count down, or give each session a range. A lock may be held by a statement that changed no row.
func (o *Orderer) isDoubtfulSource(write, observer *Operation) bool {
	if write.hasFlag(flagSharedCommit) && !write.hasFlag(flagWide) {
		return !isBefore(write, observer)
	}
	if !write.hasFlag(flagBlocking|flagIndirect) || isBefore(write, observer) || !o.context.getAddress(write).HasDerivedState {
		return false
	}
	if write.hasFlag(flagIndirect) && write.Kind == protocol.KindCounter || write.Kind == protocol.KindLock && observer.hasFlag(flagRejected) {
		return true
	}
	return write.hasFlag(flagBlocking) && observer.Observed.isContent() && !observer.IsMutation() && write.End > observer.End
}

// isCandidate reports whether the times allow a write to be the source of an operation that cannot have found the initial state.
func (o *Orderer) isCandidate(write, index int32) bool {
	overwrite := o.history.entries[index].candidates.overwrite
	return write != index && !o.history.entries[write].isExcluded && !isBefore(&o.operations[index], &o.operations[write]) &&
		overwrite >= 0 && !isBefore(&o.operations[write], &o.operations[overwrite])
}

// findConflictingWrite returns the only write since the snapshot of a rejected one, or sourceAmbiguous.
func (o *Orderer) findConflictingWrite(rejected *Operation) int32 {
	h, found := &o.history, int32(sourceAmbiguous)
	end := sort.Search(len(h.writes), func(position int) bool { return o.operations[h.writes[position]].Start > rejected.End+o.slack })
	for position := end - 1; position >= 0 && h.prefixEnds[position]+o.slack >= rejected.Revision; position-- {
		if write := &o.operations[h.writes[position]]; write.End+o.slack >= rejected.Revision && !isBefore(rejected, write) {
			if found >= 0 {
				return sourceAmbiguous
			}
			found = h.writes[position]
		}
	}
	if found < 0 || len(h.uncertainWrites) > 0 {
		return sourceAmbiguous
	}
	sinceSnapshot := o.operations[found]
	if sinceSnapshot.Start, sinceSnapshot.Connection = min(sinceSnapshot.Start, rejected.Revision), 0; o.hasCoverBetween(h.region, &sinceSnapshot, rejected) {
		return sourceAmbiguous
	}
	return found
}

// equateAbsentWithZero handles counters, which treat an absent key as 0.
func (o *Orderer) equateAbsentWithZero() {
	if o.kinds&(1<<protocol.KindCounter) == 0 || !slices.ContainsFunc(o.operations, func(operation Operation) bool {
		return operation.Kind == protocol.KindCounter && operation.Observed == digestZero
	}) {
		return
	}
	o.history.initial = digestZero
	for index := range o.operations {
		o.operations[index].flags |= flagZeroIsAbsent
		for _, digest := range []*Digest{&o.operations[index].Observed, &o.operations[index].Installed} {
			if *digest == digestAbsent {
				*digest = digestZero
			}
		}
	}
}

func (o *Orderer) indexWrites() {
	h, latestEnd, mutations := &o.history, int64(-NoEnd), o.history.values.added.Resize(len(o.operations))[:0]
	for index := range int32(len(o.operations)) {
		switch operation := &o.operations[index]; {
		case !operation.IsMutation():
			continue
		case operation.End == NoEnd:
			h.uncertainWrites = append(h.uncertainWrites, index)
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

// findCandidates only reads the history. writes[nextWrite:] start after the operation. It ignores the writes with one of ignoredFlags.
func (o *Orderer) findCandidates(index int32, nextWrite int, ignoredFlags flags) (found candidates) {
	h, operation := &o.history, &o.operations[index]
	var overwrite *Operation
	found.overwrite = -1
	for position := nextWrite - 1; position >= 0 && found.count < 2; position-- {
		if overwrite != nil && h.prefixEnds[position]+o.slack < overwrite.Start {
			break
		}
		if nextWrite-position > maxScanCount {
			return candidates{count: tooManyWrites, overwrite: -1}
		}
		write := &o.operations[h.writes[position]]
		if write.hasFlag(ignoredFlags) {
			continue
		}
		if matchDigests(write.Installed, operation.Observed) && (overwrite == nil || !isBefore(write, overwrite)) {
			found.write, found.count = h.writes[position], found.count+1
		}
		if overwrite == nil && isBefore(write, operation) {
			overwrite, found.overwrite = write, h.writes[position]
		}
	}
	for scanCount, position := range h.writes[nextWrite:] {
		write := &o.operations[position]
		if write.Start > operation.End+o.slack || found.count >= 2 {
			break
		}
		if scanCount > maxScanCount {
			return candidates{count: tooManyWrites, overwrite: -1}
		}
		if position != index && !write.hasFlag(ignoredFlags) && matchDigests(write.Installed, operation.Observed) && !isBefore(operation, write) {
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
		return candidates{count: 2, overwrite: -1}
	case o.history.entries[current.uniqueWrite].isExcluded:
		return candidates{overwrite: -1}
	default:
		return candidates{write: current.uniqueWrite, count: 1, overwrite: -1, canBeInitial: !isBefore(&o.operations[o.history.writes[0]], &o.operations[index])}
	}
}

// findUncertainWrite returns the latest unanswered write of value that the operation may
// have observed, or -1. If isUnused, it skips those that an earlier operation observed.
func (o *Orderer) findUncertainWrite(operation *Operation, value Digest, isUnused bool) int32 {
	uncertain := o.history.uncertainWrites
	end := sort.Search(len(uncertain), func(position int) bool { return o.operations[uncertain[position]].Start > operation.End+o.slack })
	for _, index := range slices.Backward(uncertain[max(end-maxScanCount, 0):end]) {
		write := &o.operations[index]
		isMatch := write.Installed == value || value == digestExists && write.Installed.isContent()
		if isMatch && write != operation && !isBefore(operation, write) && (!isUnused || o.history.entries[index].isExcluded) {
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

// explainObservation finds the source of a state that no certain write of the region can have left.
func (o *Orderer) explainObservation(index int32) {
	h, operation, current := &o.history, &o.operations[index], &o.history.entries[index]
	// A stale read in a window may show any earlier state.
	canBeInitial := current.candidates.canBeInitial && !h.hasUnknownSource && !current.hasRival && (!o.Part.isWindow || !operation.hasFlag(flagMayBeStale))
	if canBeInitial && matchDigests(h.initial, operation.Observed) {
		current.source, h.isInitialObserved = sourceInitial, h.isInitialObserved || operation.Observed.isDefinite()
		h.isInitialCertain = h.isInitialCertain || operation.Observed.isDefinite() && !o.mayBeRestored(operation)
		o.emitValueToken(operation, operation.Observed, false)
		return
	}
	if o.attributeToUncertainWrite(index, canBeInitial) {
		return
	}
	writes := h.values.listWrites(operation.Observed)
	wasWritten, isInitial := len(writes) > 0 && writes[0].index < index, h.isInitialObserved && operation.Observed == h.initial
	isPlainRead := operation.Kind == protocol.KindRead && !operation.hasFlag(flagRejected)
	switch current.source = sourceUnknown; {
	case canBeInitial && !h.isInitialObserved:
		current.source, h.initial, h.isInitialObserved, h.isInitialCertain = sourceInitial, operation.Observed, true, !o.mayBeRestored(operation)
	case !current.hasRival && operation.hasFlag(flagListed) && len(h.writes) == 0:
		current.source = sourceIgnored // the key may be a second name of what a listing returned
	case current.hasRival, operation.mayBeAbsent(operation.Observed) && operation.End >= h.firstExpiry:
	case isPlainRead && (wasWritten || isInitial) && (operation.Observed.isContent() || operation.hasFlag(flagMayBeStale)) && !h.acceptsIndirect:
		current.source, h.hasStaleRead = sourceIgnored, true // a replica or a cache served an overwritten value
		return
	default:
		mayBeInitial := isInitial || !h.isInitialObserved && !h.hasUnknownSource
		if h.hasUnknownSource = true; mayBeInitial && o.context.getAddress(operation).Protocol != "" {
			h.suspect = operation.Observed
		}
	}
	if current.isUnique {
		h.entries[current.uniqueWrite].hasTwin = true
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
	hasRival := h.entries[index].hasRival || operation.mayBeAbsent(operation.Observed) && operation.End >= h.firstExpiry
	if source < 0 || hasRival && o.hasWriteSince(source, index) {
		return false
	}
	mayBeInitial := h.entries[index].candidates.canBeInitial && (!h.isInitialObserved || matchDigests(h.initial, operation.Observed))
	isPresumed := hasRival || mayBeInitial || o.hasUnansweredMatch(operation, func(other int32) bool { return other != source && h.entries[other].isExcluded })
	if write := &o.operations[source]; h.entries[source].isExcluded {
		write.setFlag(flagAssumed, isPresumed || len(h.values.listWrites(operation.Observed)) != 1)
		if h.entries[source].isExcluded, write.Observed = false, digestUnknown; !write.Installed.isContent() {
			write.Installed = operation.Observed
		}
		write.End, write.flags = max(operation.End+o.slack, write.Start), write.flags|flagWaits|flagUncertain|flagRecovered
	}
	h.entries[index].source, h.entries[index].isPresumed = source, isPresumed
	return true
}

// hasWriteSince reports whether a certain write was sent after an unanswered one, and precedes an operation.
func (o *Orderer) hasWriteSince(unanswered, index int32) bool {
	overwrite := o.getOverwrite(index)
	return overwrite != nil && overwrite.Start > o.operations[unanswered].Start
}

// isOverwritten reports whether a certain write lies between a write and an operation.
func (o *Orderer) isOverwritten(write, index int32) bool {
	end, _ := slices.BinarySearch(o.history.writes, index)
	return slices.ContainsFunc(o.history.writes[max(end-maxScanCount, 0):end], func(other int32) bool {
		return (isBefore(&o.operations[write], &o.operations[other]) || o.history.entries[other].source == write) && isBefore(&o.operations[other], &o.operations[index])
	})
}

func (o *Orderer) addObserver(index int32) {
	h := &o.history
	switch source := h.entries[index].source; {
	case source == sourceInitial:
		h.initialObserverCount++
	case source >= 0:
		write := &h.entries[source]
		if write.observerCount++; o.operations[index].hasFlag(flagMayBeStale) || h.entries[index].isPresumed || o.isRepeatedResponse(&o.operations[index]) {
			return
		}
		if o.operations[index].End < o.operations[write.earliestEnd].End {
			write.earliestEnd = index
		}
		if o.operations[index].Start > o.operations[write.latestStart].Start {
			write.latestStart = index
		}
	}
}
