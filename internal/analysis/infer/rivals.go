package infer

import (
	"sort"

	"reprise/internal/analysis/protocol"
)

// A value orders two requests only if every other source of it is excluded, by evidence or by an assumption that the edge states:
//
//	source              it is a rival if                                    otherwise it is excluded by
//	another write       its value and its times fit                         evidence
//	another footprint   a wider or undecoded request fits                   evidence
//	the initial state   no write precedes, and no read shows another state  evidence
//	unanswered write    its value may fit, and it was sent in time          evidence, or NoLateRequest
//	expiry              a recorded request may have set a time to live      NoEarlierExpiry
//	trigger             the times or a duplicate value suggest one          NoTrigger
//	unrecorded client   some value of the component has no write            NoUnrecordedWriter
//	cache               some read was stale, which sets flagMayBeStale      NoCache
//
// Later requests can add rivals but remove none, except for the initial state. So new evidence only ever lowers a grade.

// rivalSet holds the kinds of sources that nothing excludes for one observed value.
type rivalSet uint16

const (
	rivalWrite rivalSet = 1 << iota
	rivalOtherFootprint
	rivalInitial
	rivalDoubtfulInitial // the read of another initial state had rivals itself
	rivalUnanswered      // a recent unanswered write has the same value
	rivalAnyUnanswered   // one has an unknown value, or is old, or the server may have ended a session
	rivalExpiry
	rivalTrigger
	rivalUnrecordedClient
	rivalOtherReading // the value may be a default, or belong to another time or type; see findingWeakObservation

	// plausibleRivals leave the choice of the source to the search. The others only keep it from being evidence.
	plausibleRivals = rivalOtherFootprint | rivalInitial | rivalUnanswered | rivalExpiry
)

func (r *rivalSet) addIf(rival rivalSet, isPossible bool) {
	if isPossible {
		*r |= rival
	}
}

// listAlternativeSources returns the kinds of sources that could also explain the value that the operation at index
// observed. That operation must have exactly one candidate write.
func (o *Orderer) listAlternativeSources(index int32) rivalSet {
	h, observer, current := &o.history, &o.operations[index], &o.history.entries[index]
	write, rivals := &o.operations[current.candidates.write], o.listCommonAlternatives(index)
	rivals.addIf(rivalTrigger, o.isDoubtfulSource(write, observer) || o.hasCascadeRival(index))
	if len(h.uncertainWrites) == 0 {
		return rivals
	}
	// An older unanswered write is assumed to have taken effect before the candidate.
	isRecent := func(unanswered int32) bool {
		return min(write.Start, observer.Start)-o.operations[unanswered].Start < lateEffectHorizon
	}
	same := o.findUncertainWrite(observer, observer.Observed, false)
	rivals.addIf(rivalUnanswered, same >= 0 && isRecent(same))
	// If the candidate overlaps observer, the unanswered write may be of any age.
	hasMatch := o.hasUnansweredMatch(observer, func(unanswered int32) bool { return isRecent(unanswered) || !isBefore(write, observer) })
	rivals.addIf(rivalAnyUnanswered, !current.isUnique && (hasMatch || o.mayFollowLostSession(observer)))
	return rivals
}

// listCommonAlternatives returns the rivals that an answered and an unanswered source have alike.
func (o *Orderer) listCommonAlternatives(index int32) (rivals rivalSet) {
	h, observer, current := &o.history, &o.operations[index], &o.history.entries[index]
	if current.candidates.canBeInitial {
		rivals.addIf(rivalInitial, !h.isInitialObserved || matchDigests(h.initial, observer.Observed))
		rivals.addIf(rivalDoubtfulInitial, !h.isInitialCertain)
	}
	rivals.addIf(rivalExpiry, o.mayHaveExpired(observer))
	rivals.addIf(rivalOtherReading, observer.hasFinding(findingWeakObservation))
	// A writer that the recording lacks may repeat any value that the recorded ones repeat.
	rivals.addIf(rivalUnrecordedClient, (h.hasUnknownSource || o.group.hasUnknownWriter) && !current.isUnique)
	return rivals
}

// listRivalsOfInitial returns what may have restored a state that seems to be the initial one.
func (o *Orderer) listRivalsOfInitial(observer *Operation) (rivals rivalSet) {
	h := &o.history
	rivals.addIf(rivalOtherReading, observer.hasFinding(findingWeakObservation))
	for _, current := range [...]*region{h.region, h.whole} {
		for position := 0; current != nil && observer.mayBeAbsent(observer.Observed) && position < len(current.expiries); position++ {
			if expiry := &o.group.operations[current.expiries[position]]; !isSameRequest(expiry, observer) {
				rivals.addIf(rivalExpiry, expiry.Start <= observer.End+o.slack)
				break
			}
		}
	}
	if len(h.uncertainWrites) == 0 {
		return rivals
	}
	if observer.Observed.isContent() && !observer.IsMutation() && o.context.getAddress(observer).HasDerivedState {
		observer = new(*observer)
		observer.Observed = digestExists // the server may add to a document that was sent
	}
	rivals.addIf(rivalAnyUnanswered, o.hasUnansweredMatch(observer, func(int32) bool { return true }) || o.mayFollowLostSession(observer))
	return rivals
}

func (o *Orderer) mayHaveExpired(observer *Operation) bool {
	return observer.mayBeAbsent(observer.Observed) && observer.End+o.slack >= o.history.firstExpiry && o.history.firstExpiry <= NoEnd
}

// isDoubtfulSource reports whether the value of a write that overlaps observer shows nothing, because of a schema that the
// traffic lacks. A statement that outlasts a query may be waiting for a lock, while a trigger, a cascade or a view has
// stored its value. A sequence may count down, or give each session a range. A lock may be held by a statement that changed no row.
func (o *Orderer) isDoubtfulSource(write, observer *Operation) bool {
	if write.hasTrait(traitSharedCommit) && !write.hasFlag(flagWide) {
		return !isBefore(write, observer)
	}
	if !write.hasFlag(flagBlocking|flagIndirect) || isBefore(write, observer) || !o.context.getAddress(write).HasDerivedState {
		return false
	}
	if write.hasFlag(flagIndirect) && write.Kind == protocol.KindCounter ||
		write.Kind == protocol.KindLock && observer.hasFlag(flagRejected) {
		return true
	}
	return write.hasFlag(flagBlocking) && observer.Observed.isContent() && !observer.IsMutation() && write.End > observer.End
}

// mayFollowLostSession reports whether an observer of a free lock overlaps an acquisition whose release has no reply.
// The server releases the locks of a lost session before its client notices that, and closes the connection.
func (o *Orderer) mayFollowLostSession(observer *Operation) bool {
	uncertain := o.history.uncertainWrites
	start := sort.Search(len(uncertain), func(position int) bool { return o.operations[uncertain[position]].Start > observer.End })
	for _, index := range uncertain[start:min(start+maxScanCount, len(uncertain))] {
		release := &o.operations[index]
		for earlier := index - 1; release.Kind == protocol.KindUnlock && observer.Observed == digestAbsent &&
			earlier >= max(index-maxScanCount, 0); earlier-- {
			if lock := &o.operations[earlier]; lock.Kind == protocol.KindLock && lock.Process == release.Process {
				if lock != observer && !isBefore(observer, lock) {
					return true
				}
				break
			}
		}
	}
	return false
}
