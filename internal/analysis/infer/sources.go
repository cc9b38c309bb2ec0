package infer

import (
	"slices"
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
	// rivals are the sources other than source that nothing excludes.
	rivals rivalSet
	// isProven means that the edge from source has been emitted.
	isProven bool
	// isUnique means that no other write of the key than uniqueWrite has the observed value.
	isUnique bool
	// hasDuplicateValue means that something other than this write has produced its value too.
	hasDuplicateValue bool
	// hasGuessedValue means that an unanswered write may have left another value than its Installed.
	hasGuessedValue bool
	// isUnexplained means that no write has it.
	isUnexplained bool
	uniqueWrite   int32
	candidates    candidates
}

// isPresumed reports whether source is only the most plausible one. The search follows it, and the grades ignore it.
func (e *entry) isPresumed() bool {
	return e.rivals != 0 && (e.source >= 0 || e.source == sourceInitial)
}

func (e *entry) hasOtherFootprint() bool { return e.rivals&rivalOtherFootprint != 0 }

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
	// attemptedWrites has the answered writes with flagUncertain by their value, or sourceAmbiguous if several have it.
	attemptedWrites map[Digest]int32

	// hasCurrentRead means that some read cannot have been served by a cache or a replica.
	hasStaleRead, hasCurrentRead bool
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
	h.hasStaleRead, h.isInitialCertain, h.attemptedWrites = false, false, nil
	o.forEachRange(func(start, end int32) {
		for index := start; index < end; index++ {
			operation, current := &o.operations[index], &h.entries[index]
			*current = entry{}
			current.region, current.source, current.producer, current.earliestEnd, current.latestStart = regionIndex, sourceAmbiguous, -1,
				index, index
			// A notification can lag without bound. An unanswered request of one key counts only once a read shows its effect.
			current.isExcluded = operation.Effect == 0 ||
				operation.End == NoEnd && (!operation.hasFlag(flagWide) || !operation.IsMutation())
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
	hasUnknownWrite := slices.ContainsFunc(h.writes, func(index int32) bool { return !o.operations[index].Installed.isDefinite() })
	o.forEachRange(func(start, end int32) {
		nextWrite, _ := slices.BinarySearch(h.writes, start)
		for index := start; index < end; index++ {
			if nextWrite < len(h.writes) && h.writes[nextWrite] < index {
				nextWrite++
			}
			if operation, current := &o.operations[index], &h.entries[index]; operation.Observed != digestUnknown && !current.isExcluded {
				if current.candidates = o.findCandidates(index, nextWrite, 0); current.candidates.count == tooManyWrites {
					current.candidates = o.findUniqueCandidate(index, hasUnknownWrite)
				}
				hasOverlap := len(h.sets) > 0 && o.hasOverlapBetween(h.region, o.getOverwrite(index), operation)
				current.rivals.addIf(rivalOtherFootprint, hasOverlap || operation.hasFinding(findingContested))
			}
		}
	})
	for index := range int32(len(o.operations)) {
		operation, current := &o.operations[index], &h.entries[index]
		if current.candidates.count == 0 && operation.Observed != digestUnknown && !current.isExcluded {
			o.explainObservation(index)
		}
		if current.isUnique && isBefore(operation, &o.operations[current.uniqueWrite]) {
			h.entries[current.uniqueWrite].hasDuplicateValue = true
		}
	}
	h.hasCurrentRead = false
	for index := 0; index < len(o.operations) && !h.hasStaleRead && !h.hasCurrentRead; index++ {
		h.hasCurrentRead = o.operations[index].isPlainRead() && !o.operations[index].hasFlag(flagMayBeStale)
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

// selectSource completes entry.rivals, and sets entry.source unless another source is as plausible.
func (o *Orderer) selectSource(index int32) {
	h, operation, current := &o.history, &o.operations[index], &o.history.entries[index]
	if h.hasStaleRead || h.suspect != digestUnknown && h.suspect == operation.Observed {
		operation.markStale()
	}
	h.mayBeStale = h.mayBeStale || operation.hasFlag(flagMayBeStale)
	o.reviewUniqueness(index)
	switch found := current.candidates; {
	case operation.hasOperand(operandSnapshotTime):
		current.source = o.findConflictingWrite(operation)
		if current.source >= 0 {
			current.rivals = 0 // the evidence is the refusal, and not a value
		}
	case found.count == 1:
		current.rivals |= o.listAlternativeSources(index)
		if current.rivals&plausibleRivals == 0 {
			current.source = found.write
		}
	case found.count > 1 && !current.hasOtherFootprint():
		current.source, current.rivals = o.presumeWrite(index), current.rivals|rivalWrite
	case current.source == sourceInitial:
		current.rivals |= o.listRivalsOfInitial(operation)
		current.rivals.addIf(rivalTrigger, o.hasCascadeRival(index))
	}
	o.addObserver(index)
}

// reviewUniqueness clears entry.isUnique if something other than the only write of the value may have produced it.
func (o *Orderer) reviewUniqueness(index int32) {
	h, operation, current := &o.history, &o.operations[index], &o.history.entries[index]
	switch write := &o.operations[current.uniqueWrite]; {
	case !current.isUnique:
	case h.isInitialObserved && operation.Observed == h.initial, h.entries[current.uniqueWrite].hasDuplicateValue:
		current.isUnique = false
	case o.Part.isWindow && operation.hasFlag(flagMayBeStale): // a write in an earlier window may have had the same value
		current.isUnique = false
	case o.isDoubtfulSource(write, operation), !operation.IsMutation() && o.hasEarlierDuplicate(write, operation):
		current.isUnique = false
		current.rivals |= rivalTrigger
	}
}

// presumeWrite returns the most plausible of several candidates, or sourceAmbiguous.
func (o *Orderer) presumeWrite(index int32) int32 {
	h, operation := &o.history, &o.operations[index]
	// The other candidates wrote unknown values, which are unlikely to equal a long one.
	if !h.entries[index].candidates.canBeInitial && operation.hasFlag(flagToken) && operation.Observed.isContent() {
		if writes := h.values.listWrites(operation.Observed); len(writes) == 1 && o.isCandidate(writes[0].index, index) {
			return writes[0].index
		}
	}
	// The other candidates may not have applied at all, as after the error of a script.
	isRefusal := operation.Observed == digestExists && operation.hasFlag(flagRejected)
	if !operation.Observed.isContent() && !isRefusal || operation.hasFlag(flagMayBeStale) ||
		o.context.getAddress(operation).HasDerivedState {
		return sourceAmbiguous
	}
	nextWrite, _ := slices.BinarySearch(h.writes, index)
	found := o.findCandidates(index, nextWrite, flagUncertain)
	isInitial := found.canBeInitial && h.isInitialObserved && matchDigests(h.initial, operation.Observed)
	if found.count == 1 && o.operations[found.write].Installed.isContent() && !isInitial {
		return found.write
	}
	attempt, isAttempted := h.attemptedWrites[operation.Observed]
	if isAttempted && attempt >= 0 && !isRefusal && !isInitial && len(h.values.listWrites(operation.Observed)) == 0 && o.isCandidate(attempt, index) {
		return attempt
	}
	return sourceAmbiguous
}

// explainObservation finds the source of a state that no answered write of the region can have left.
func (o *Orderer) explainObservation(index int32) {
	h, operation, current := &o.history, &o.operations[index], &o.history.entries[index]
	// A stale read in a window may show any earlier state.
	canBeInitial := current.candidates.canBeInitial && !h.hasUnknownSource && !current.hasOtherFootprint() &&
		(!o.Part.isWindow || !operation.hasFlag(flagMayBeStale))
	if canBeInitial && matchDigests(h.initial, operation.Observed) {
		current.source = sourceInitial
		if operation.Observed.isDefinite() {
			o.setInitialState(operation)
		}
		o.emitValueToken(operation, operation.Observed, false)
		return
	}
	if o.attributeToUnansweredWrite(index, canBeInitial) {
		return
	}
	writes := h.values.listWrites(operation.Observed)
	wasWritten, isInitial := len(writes) > 0 && writes[0].index < index, h.isInitialObserved && operation.Observed == h.initial
	isPlainRead := operation.Kind == protocol.KindRead && !operation.hasFlag(flagRejected)
	current.source = sourceUnknown
	switch {
	case canBeInitial && !h.isInitialObserved:
		current.source = sourceInitial
		o.setInitialState(operation)
	case !current.hasOtherFootprint() && operation.hasFlag(flagListed) && len(h.writes) == 0:
		current.source = sourceIgnored // the key may be a second name of what a listing returned
	case current.hasOtherFootprint(), o.mayHaveExpired(operation):
	case isPlainRead && (wasWritten || isInitial) && (operation.Observed.isContent() || operation.hasFlag(flagMayBeStale)) &&
		!h.acceptsIndirect:
		current.source, h.hasStaleRead = sourceIgnored, true // a replica or a cache served an overwritten value
		return
	default:
		mayBeInitial := isInitial || !h.isInitialObserved && !h.hasUnknownSource
		h.hasUnknownSource = true
		address := o.context.getAddress(operation)
		mayBeEvicted := address.Traits.HasAny(protocol.TraitEviction) && operation.mayBeAbsent(operation.Observed)
		if mayBeInitial && address.Protocol != "" && !mayBeEvicted {
			h.suspect = operation.Observed
		}
	}
	if current.isUnique {
		h.entries[current.uniqueWrite].hasDuplicateValue = true
	}
	o.emitValueToken(operation, operation.Observed, false)
}

func (o *Orderer) setInitialState(observer *Operation) {
	h := &o.history
	h.isInitialCertain = h.isInitialCertain && h.initial == observer.Observed || o.listRivalsOfInitial(observer) == 0
	h.initial, h.isInitialObserved = observer.Observed, true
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
		o.operations[index].findings |= findingZeroIsAbsent
		for _, digest := range []*Digest{&o.operations[index].Observed, &o.operations[index].Installed} {
			if *digest == digestAbsent {
				*digest = digestZero
			}
		}
	}
}

func (o *Orderer) addObserver(index int32) {
	h := &o.history
	switch source := h.entries[index].source; {
	case source == sourceInitial:
		h.initialObserverCount++
	case source >= 0:
		write := &h.entries[source]
		if write.observerCount++; h.entries[index].isPresumed() || o.isRepeatedResponse(&o.operations[index]) {
			return
		}
		// Of two overlapping writes, the one that is read later is more plausibly the last than a lag is.
		mayBeStale := o.operations[index].hasFlag(flagMayBeStale)
		if mayBeStale && h.hasCurrentRead {
			return
		}
		if !mayBeStale && o.operations[index].End < o.operations[write.earliestEnd].End {
			write.earliestEnd = index
		}
		if o.operations[index].Start > o.operations[write.latestStart].Start {
			write.latestStart = index
		}
	}
}
