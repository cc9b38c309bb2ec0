package explain

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// addRivalAssumptions limits a cause that is only a value by the other findings that can have led to it.
func (f *finding) addRivalAssumptions(others []*finding) {
	if f.kind != UnexpectedValue {
		return
	}
	if slices.ContainsFunc(others, (*finding).isUndecided) {
		f.addAssumption(Consistent, "An earlier conflict, which no replay could rule out, may have led to that reply.")
	}
	if slices.ContainsFunc(others, (*finding).isUnrefutedQueryError) {
		f.addAssumption(Unconfirmed, "A query failed too, so the script may have compared a correct value with a default.")
	}
}

// addLateWrites appends each unknown outcome among others that says how the write of the cause came to be late.
func (f *finding) addLateWrites(others []*finding) {
	if f.kind == UnknownOutcome || f.subject == nil || f.notes[f.subject.request] == noteLacksChange {
		return
	}
	for _, other := range others {
		if other.kind == UnknownOutcome && other.subject == f.subject && other.getTier() == f.getTier() {
			f.statements = slices.Concat(f.statements, other.statements)
		}
	}
}

// selectSuspects returns those of the ranked findings others that the reader needs beside cause, which may be nil.
func selectSuspects(cause *finding, others []*finding) (suspects []*finding) {
	const maxSuspectCount = 5
	var listed []*finding
	if cause != nil {
		listed = append(listed, cause)
	}
	all := slices.Concat(listed, others)
	for _, found := range others {
		if len(suspects) == maxSuspectCount {
			break
		}
		isNew := !slices.ContainsFunc(listed, found.isCoveredBy)
		if (found.isOpenChange() || isNew && found.isRelevantBeside(cause)) && !found.isPartOf(cause) && !found.mattersAtOtherRead(all) {
			suspects, listed = append(suspects, found), append(listed, found)
		}
	}
	return suspects
}

// isOpenChange reports whether the finding is a change that may have taken effect. That matters whatever ended the script.
func (f *finding) isOpenChange() bool {
	if f.fault == nil || f.fault.request == nil || f.hasEvidence(refutedByTrial) {
		return false
	}
	return f.fault.request.outcome == protocol.OutcomeUnknown && f.fault.request.mayHaveWritten()
}

func (f *finding) isCoveredBy(listed *finding) bool {
	if f.kind == HalfApplied && listed.kind == HalfApplied && listed.key == f.key {
		return true
	}
	return listed.channel == f.channel && (listed.key == f.key || listed.kind == f.kind && f.isAcrossFootprints)
}

// hasPassedJointly reports whether the script passed only in a trial that changed other replies too.
func (f *finding) hasPassedJointly() bool {
	return f.hasEvidence(jointTrial) && f.getEffect() == effectPassed
}

// isPartOf reports whether the steps of cause, which may be nil, show the finding.
func (f *finding) isPartOf(cause *finding) bool {
	if cause == nil || f != cause.feeds && (f.subject == nil || cause.notes[f.subject.request] == "") {
		return false
	}
	return !f.hasPassedJointly() || f.hasSameStatements(cause) || f.subject != nil && f.subject == cause.subject
}

// mattersAtOtherRead reports whether a refuted finding is an anomaly that was tested at another read too, and is not refuted there.
func (f *finding) mattersAtOtherRead(all []*finding) bool {
	return f.hasEvidence(refutedByTrial) && slices.ContainsFunc(all, func(other *finding) bool { return !other.hasEvidence(refutedByTrial) && other.hasSameStatements(f) })
}

// isRelevantBeside reports whether the reader needs to know of the finding, given cause, which may be nil.
func (f *finding) isRelevantBeside(cause *finding) bool {
	confidence := Unconfirmed
	if cause != nil {
		confidence = cause.getVerdict().confidence
	}
	isValue := cause != nil && cause.kind == UnexpectedValue
	// A reply that is only consistent with the failure leaves open whether a race led to it.
	isSymptom := confidence == Consistent && (isValue || cause.getUnexplainedRequest() != nil)
	switch {
	case f.hasEvidence(exitIndependent), f.hasEvidence(toleratedInTrial), f.hasPassedJointly(), f.isUndecided(), isValue && f.isUnrefutedQueryError():
		return true
	case f.kind == HalfApplied && !f.hasEvidence(refutedByTrial):
		return true
	case f.isCycle && f.getGenerality() <= 1 && (f.hasEvidence(refutedByTrial) || confidence == Unconfirmed || isSymptom && !f.hasEvidence(privateFileConflict)):
		return true
	case f.fault != nil:
		return false
	default:
		return confidence == Unconfirmed && !f.hasEvidence(refutedByTrial) || f.getTier() <= tierNamed && f.getEffect() != effectUnknown
	}
}

// isUndecided reports whether a trial of the finding ran, and could not simulate a consequence of its change.
func (f *finding) isUndecided() bool {
	return !f.hasEvidence(refutedByTrial) && (f.hasEvidence(unsimulatedRequests) || f.hasEvidence(unfollowedChange) && f.isCycle && f.getEffect() == effectUnknown && !f.hasEvidence(privateFileConflict))
}

// isUnrefutedQueryError reports whether the finding is the error reply to a query whose result the script may have used.
func (f *finding) isUnrefutedQueryError() bool {
	return f.fault != nil && f.fault.request != nil && !f.hasEvidence(refutedByTrial) && (!f.hasEvidence(probablyHandled) || f.hasEvidence(toleratedInTrial)) && f.fault.request.isFailed() && f.fault.request.isQuery()
}

// getUnexplainedRequest returns the request of a finding that names only the reply at which the script failed, or nil.
func (f *finding) getUnexplainedRequest() *request {
	if f.kind == ExternalWrite && !f.subject.isFile {
		return f.subject.request
	}
	requests := f.listRequests()
	isSymptom := f.kind == UnexpectedValue || f.kind == KindError || f.kind == Timeout && f.fault == nil
	if isSymptom && len(requests) == 1 && f.feeds == nil && requests[0].replyAccess != 0 && !requests[0].isFile {
		return requests[0]
	}
	return nil
}
