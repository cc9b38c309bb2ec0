package infer

import (
	"sort"

	"reprise/internal/analysis/protocol"
)

// grade is what a rule claims for an edge, from the evidence that it has examined.
type grade struct {
	rule       Rule
	confidence Confidence
	basis      Basis
	detail     int64
}

// gradeByTime orders two operations for which there is no evidence but their times.
func gradeByTime(rule Rule, from, to *Operation) grade {
	switch {
	case isBefore(from, to) && to.hasFlag(flagMayBeStale):
		return grade{rule, Guess, BasisStaleRead, 0}
	case isBefore(from, to):
		return grade{rule, Likely, BasisDisjoint, max(to.Start-from.End, 0)}
	case isMeasured(from, to):
		return grade{rule, Guess, BasisEstimate, getDistance(from.estimateEffect(), to.estimateEffect())}
	default:
		return grade{rule, Guess, BasisWallClock, 0}
	}
}

// gradeEdge decides the confidence and the assumptions of every edge between operations. It sets all of edge but its
// ends and its label. It never raises the confidence that the rule has claimed.
func (o *Orderer) gradeEdge(edge *Edge, from, to *Operation, claimed grade) {
	// The End of a write without a reply comes from a value, and not from a recorded time.
	isTimeOrdered := isBefore(from, to) && !from.hasFinding(findingRecovered)
	graded := o.limitGrade(from, to, claimed)
	edge.IsNearGap = graded.basis.restsOnValues() && graded.confidence > Guess && o.isNearGap(from, to, graded.confidence)
	if edge.IsNearGap { // a lost write could explain the same values
		graded.confidence = max(graded.confidence-1, gradeByTime(graded.rule, from, to).confidence)
	}
	if graded.basis == BasisDisjoint && from.hasFinding(findingRecovered) {
		graded.basis, graded.detail = BasisRecovered, 0
	}
	edge.Rule, edge.Basis, edge.Detail, edge.IsTimeOrdered = graded.rule, graded.basis, uint64(graded.detail), isTimeOrdered
	edge.Confidence, edge.Assumptions = Guess, 0
	if graded.confidence == Guess {
		return
	}
	address, refuted := o.context.getAddress(to), o.context.listRefuted(from)|o.context.listRefuted(to)
	byTime, byValue := listTimeAssumptions(from, to, address), listValueAssumptions(from, to, address, graded, o.slack > 0)
	byValue.addIf(NoLateRequest, graded.confidence == Likely && max(from.Start, to.Start)-o.firstUnansweredStart >= lateEffectHorizon)
	holdsByTime := isTimeOrdered && !to.hasFlag(flagMayBeStale) && byTime&refuted == 0
	switch {
	case byValue&refuted == 0 && (graded.confidence == Proven || !holdsByTime):
		edge.Confidence, edge.Assumptions = graded.confidence, byValue
	case holdsByTime:
		edge.Confidence, edge.Assumptions = Likely, byTime
	}
}

// limitGrade applies the doubts about single operations and about their component, which the rules do not examine.
func (o *Orderer) limitGrade(from, to *Operation, graded grade) grade {
	hasDoubtfulValue := to.hasFinding(findingWeakObservation|findingAssumed) || o.context.getAddress(to).HasUnknownSession
	switch {
	case from.hasFlag(flagRelayed) || to.hasFlag(flagRelayed):
		return grade{RuleTwoHops, Guess, BasisFeeder, 0}
	case from.hasFinding(findingAssumed), hasDoubtfulValue && !isBefore(from, to):
		graded.confidence = Guess
	case from.Kind == protocol.KindUnlock && to.Kind == protocol.KindUnlock:
		graded.confidence = Guess // two releases commute, so an edge between them serves only to imply others
	case o.group.hasUnknownWriter && graded.basis != BasisRevision && !isBeforeOnHost(from, to):
		graded.confidence = min(graded.confidence, Likely) // that writer may have written this key too
	}
	return graded
}

// isNearGap reports whether a gap overlaps an edge. Any earlier gap refutes a proof of uniqueness.
func (o *Orderer) isNearGap(from, to *Operation, confidence Confidence) bool {
	gaps := o.context.Gaps
	if len(gaps) > 0 && confidence != Proven {
		gaps = gaps[sort.Search(len(gaps), func(index int) bool { return gaps[index].End >= min(from.Start, to.Start) }):]
	}
	return len(gaps) > 0 && gaps[0].Start <= to.End
}
