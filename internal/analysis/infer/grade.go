package infer

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// emitLinearization emits the edges between each mutation, the reads that follow it and the
// next mutation. A grade depends only on the evidence, never on the choices of the search.
func (o *Orderer) emitLinearization(order []int32) {
	previous, lastLock, firstRead := int32(-1), int32(-1), 0
	var lastWrites, replacements map[Digest]int32 // by value, its last write and the write that replaced that
	var guessed []int32                           // operations whose only edge to a later mutation is a guess
	if o.history.mayBeStale {
		lastWrites, replacements = map[Digest]int32{}, map[Digest]int32{}
	}
	o.startPass()
	for position, index := range order {
		operation := &o.operations[index]
		if !operation.IsMutation() {
			if operation.hasFlag(flagAfterSnapshot) {
				continue
			}
			source := previous
			if operation.hasFlag(flagMayBeStale) && o.history.entries[index].source != sourceUnknown && previous >= 0 &&
				!matchDigests(o.operations[previous].Installed, operation.Observed) {
				if missed, isReplaced := replacements[operation.Observed]; isReplaced && !o.history.entries[index].hasOtherFootprint() &&
					!o.history.hasUnknownSource {
					o.addEdge(operation, &o.operations[missed], grade{RuleStaleRead, Guess, BasisMissedWrite, 0})
				}
				if earlier, isWritten := lastWrites[operation.Observed]; isWritten {
					source = earlier
				} else if !o.history.entries[index].hasOtherFootprint() {
					continue
				}
			}
			if source >= 0 && !o.isProvenSource(source, index) && !o.isMissedByCopy(&o.operations[source], operation) {
				o.addEdgeTo(source, index, o.gradeObservation(source, index))
			}
			continue
		}
		replacement := grade{}
		guessed = o.emitFallbackEdges(guessed, operation)
		if previous >= 0 {
			replacement = o.gradeReplacement(previous, index, lastLock)
			if !o.isProvenSource(previous, index) && o.history.entries[index].producer != previous {
				o.addEdge(&o.operations[previous], operation, replacement)
				guessed = appendGuessed(guessed, previous, replacement)
			}
		}
		for _, read := range slices.Backward(order[firstRead:position]) {
			graded := o.gradeOverwrite(read, index, previous, replacement.confidence)
			o.addEdgeFrom(read, index, graded)
			guessed = appendGuessed(guessed, read, graded)
		}
		o.startPass()
		if lastWrites != nil {
			replaced := o.history.initial
			if previous >= 0 {
				replaced = o.operations[previous].Installed
			}
			lastWrites[operation.Installed], replacements[replaced] = index, index
		}
		if previous >= 0 && o.operations[previous].Installed == digestAbsent { // that has ended the lock, whoever held it
			lastLock = -1
		}
		previous, firstRead = index, position+1
		if operation.Kind == protocol.KindLock {
			lastLock = index
		}
	}
	if o.EmitUndecided != nil && previous >= 0 && !o.Part.isWindow &&
		o.context.getAddress(&o.operations[0]).Protocol != "" {
		o.emitUndecided(order)
	}
}

// appendGuessed adds index to guessed if the edge from it is a guess. It keeps the last maxScanCount.
func appendGuessed(guessed []int32, index int32, graded grade) []int32 {
	if graded.confidence != Guess {
		return guessed
	}
	return append(guessed[max(len(guessed)-maxScanCount+1, 0):], index)
}

// emitFallbackEdges links each operation of guessed that the times or its value put before mutation, and returns
// the others. The path through the guess implies that order only until a cycle rejects the guess.
func (o *Orderer) emitFallbackEdges(guessed []int32, mutation *Operation) []int32 {
	return slices.DeleteFunc(guessed, func(index int32) bool {
		switch earlier, source := &o.operations[index], o.history.entries[index].source; {
		case isBefore(earlier, mutation):
			o.addEdge(earlier, mutation, gradeByTime(selectRule(earlier, mutation), earlier, mutation))
		case !earlier.IsMutation() && source >= 0 && o.isCurrentRead(index) && isBefore(&o.operations[source], mutation) &&
			!matchDigests(earlier.Observed, mutation.Installed):
			o.addEdge(earlier, mutation, grade{RuleReadWrite, Likely, BasisReplacedValue, 0})
		default:
			return false
		}
		return true
	})
}

// isCurrentRead reports whether the source of a read was the latest write when the read took effect.
func (o *Orderer) isCurrentRead(read int32) bool {
	return !o.history.entries[read].isPresumed() && !o.operations[read].hasFlag(flagMayBeStale) &&
		!o.operations[read].hasOperand(operandSnapshotTime)
}

func (o *Orderer) isProvenSource(write, observer int32) bool {
	current := &o.history.entries[observer]
	return current.isProven && o.operations[write].Installed == o.operations[observer].Observed
}

// gradeObservation grades the edge from a write to the operation that found its result.
func (o *Orderer) gradeObservation(write, observer int32) grade {
	from, to, current := &o.operations[write], &o.operations[observer], &o.history.entries[observer]
	rule := selectRule(from, to)
	graded := gradeByTime(rule, from, to)
	switch {
	case to.hasFlag(flagMayBeStale):
		// The times say nothing about which write of its value a stale read observed.
		if current.isUnique && current.uniqueWrite == write && o.history.isInitialExcluded {
			return grade{rule, Likely, BasisUniqueValue, 0}
		} else if graded.basis != BasisStaleRead && to.Observed == from.Installed {
			return grade{rule, Guess, BasisRepeatedValue, 0}
		}
	case o.mayBeCached(from, to) && !o.showsWrite(write, observer):
		if graded.confidence == Likely {
			return grade{rule, Guess, BasisStaleRead, 0}
		}
	case current.isPresumed():
	case current.source == write && to.hasOperand(operandSnapshotTime):
		return grade{rule, Likely, BasisRejection, 0}
	case current.source == write && current.isUnique:
		return grade{rule, Likely, BasisUniqueValue, 0}
	case current.source == write:
		return grade{rule, Likely, BasisOnlyCandidate, 0}
	case current.source == sourceUnknown && !current.hasOtherFootprint():
		graded.basis, graded.detail = BasisUnknownSource, 0
	case graded.confidence < Likely && to.Observed.isDefinite() && to.Observed == from.Installed:
		return grade{rule, Guess, BasisRepeatedValue, 0}
	}
	return graded
}

// gradeReplacement grades the edge between consecutive mutations.
func (o *Orderer) gradeReplacement(previous, next, lastLock int32) grade {
	from, to, entries := &o.operations[previous], &o.operations[next], o.history.entries
	graded := o.gradeObservation(previous, next)
	switch rule := selectRule(from, to); {
	case graded.confidence >= Likely:
		return graded
	case rule == RuleReleaseAcquire && lastLock >= 0 && o.isHeldUntil(lastLock, previous, next):
		return grade{rule, Likely, BasisExclusion, 0}
	case isBefore(&o.operations[entries[previous].earliestEnd], &o.operations[entries[next].latestStart]):
		// A write and its observers are contiguous in any linearization.
		if o.operations[entries[next].latestStart].hasFlag(flagMayBeStale) {
			return grade{rule, Guess, BasisObservedOrder, 0}
		}
		return grade{rule, Likely, BasisObservedOrder, 0}
	default:
		return grade{rule, Guess, BasisEstimate, getDistance(from.estimateEffect(), to.estimateEffect())}
	}
}

// isHeldUntil reports whether an acquisition was granted after a lock that nothing but the given release can have ended.
func (o *Orderer) isHeldUntil(lockIndex, releaseIndex, nextIndex int32) bool {
	lock, release, next := &o.operations[lockIndex], &o.operations[releaseIndex], &o.operations[nextIndex]
	if lock.Process != release.Process || lock.hasFlag(flagExpires|flagUncertain) || next.hasFlag(flagUncertain) ||
		!isEarlier(lock, lock.End, next, next.End) {
		return false
	}
	return release.Kind == protocol.KindUnlock || !o.mayBeBroken(lock, release, next)
}

// mayBeBroken reports whether a key that serves as a lock may have been removed before next, by anything but its release.
func (o *Orderer) mayBeBroken(lock, release, next *Operation) bool {
	if o.hasOverlapBetween(o.history.region, lock, next) || o.hasUnansweredMatch(next, func(int32) bool { return true }) {
		return true
	}
	earlier := o.listEarlier(o.history.region, next)
	for position := range earlier {
		other := &earlier[position]
		mayRemove := other.hasFlag(flagExpires) || other.IsMutation() && matchDigests(other.Installed, next.Observed)
		if mayRemove && other != release && other != next && !isBefore(other, lock) && !isBefore(next, other) {
			return true
		}
	}
	return o.history.whole != nil && o.mayHaveExpired(next)
}

// gradeOverwrite grades the edge from a read to the next mutation. previous is the mutation
// before the read, or -1, and replacement the confidence that it precedes next.
func (o *Orderer) gradeOverwrite(read, next, previous int32, replacement Confidence) grade {
	from, to, source := &o.operations[read], &o.operations[next], o.history.entries[read].source
	graded := gradeByTime(RuleReadWrite, from, to)
	if graded.confidence == Likely {
		return graded
	}
	isForced := source == sourceInitial || source == previous && previous >= 0 && replacement >= Likely
	switch {
	case isForced && o.isCurrentRead(read):
		return grade{RuleReadWrite, Likely, BasisReplacedValue, 0}
	case !matchDigests(from.Observed, to.Installed):
		return grade{RuleReadWrite, Guess, BasisReplacedValue, 0}
	default:
		return graded
	}
}
