package finding

import (
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/graph"
)

// AddRivalAssumptions limits a cause that is only a value by the other findings that can have led to it.
func (f *Finding) AddRivalAssumptions(others []*Finding) {
	if f.Kind != UnexpectedValue {
		return
	}
	if slices.ContainsFunc(others, (*Finding).isUndecided) {
		f.AddAssumption(Consistent, "An earlier conflict, which no replay could rule out, may have led to that reply.")
	}
	if slices.ContainsFunc(others, (*Finding).isUnrefutedQueryError) {
		f.AddAssumption(Unconfirmed, "A query failed too, so the script may have compared a correct value with a default.")
	}
}

// AddLateWrites appends each unknown outcome among others that says how the write of the cause came to be late.
func (f *Finding) AddLateWrites(others []*Finding) {
	if f.Kind == UnknownOutcome || f.Subject == nil || f.Notes[f.Subject.Request] == NoteLacksChange {
		return
	}
	for _, other := range others {
		if other.Kind == UnknownOutcome && other.Subject == f.Subject && other.GetTier() == f.GetTier() {
			f.Statements = slices.Concat(f.Statements, other.Statements)
		}
	}
}

// SelectSuspects returns those of the ranked findings others that the reader needs beside cause, which may be nil.
func SelectSuspects(cause *Finding, others []*Finding) (suspects []*Finding) {
	const maxSuspectCount = 5
	var listed []*Finding
	if cause != nil {
		listed = append(listed, cause)
	}
	all := slices.Concat(listed, others)
	for _, found := range others {
		if len(suspects) == maxSuspectCount {
			break
		}
		isNew := !slices.ContainsFunc(listed, found.isCoveredBy)
		if (found.IsOpenChange() || isNew && found.isRelevantBeside(cause)) && !found.isPartOf(cause) && !found.mattersAtOtherRead(all) {
			suspects, listed = append(suspects, found), append(listed, found)
		}
	}
	return suspects
}

// IsOpenChange reports whether the finding is a change that may have taken effect. That matters whatever ended the script.
func (f *Finding) IsOpenChange() bool {
	if f.Fault == nil || f.Fault.Request == nil || f.HasEvidence(RefutedByTrial) {
		return false
	}
	return f.Fault.Request.Outcome == protocol.OutcomeUnknown && f.Fault.Request.MayHaveWritten()
}

func (f *Finding) isCoveredBy(listed *Finding) bool {
	if f.Kind == HalfApplied && listed.Kind == HalfApplied && listed.Key == f.Key {
		return true
	}
	return listed.Channel == f.Channel && (listed.Key == f.Key || listed.Kind == f.Kind && f.IsAcrossFootprints)
}

// HasPassedJointly reports whether the script passed only in a trial that changed other replies too.
func (f *Finding) HasPassedJointly() bool {
	return f.HasEvidence(JointTrial) && f.GetEffect() == EffectPassed
}

// isPartOf reports whether the steps of cause, which may be nil, show the finding.
func (f *Finding) isPartOf(cause *Finding) bool {
	if cause == nil || f != cause.Feeds && (f.Subject == nil || cause.Notes[f.Subject.Request] == "") {
		return false
	}
	return !f.HasPassedJointly() || f.HasSameStatements(cause) || f.Subject != nil && f.Subject == cause.Subject
}

// mattersAtOtherRead reports whether a refuted finding is an anomaly that was tested at another read too, and is not refuted there.
func (f *Finding) mattersAtOtherRead(all []*Finding) bool {
	return f.HasEvidence(RefutedByTrial) && slices.ContainsFunc(all, func(other *Finding) bool {
		return !other.HasEvidence(RefutedByTrial) && other.HasSameStatements(f)
	})
}

// isRelevantBeside reports whether the reader needs to know of the finding, given cause, which may be nil.
func (f *Finding) isRelevantBeside(cause *Finding) bool {
	confidence := Unconfirmed
	if cause != nil {
		confidence = cause.GetVerdict().Confidence
	}
	isValue := cause != nil && cause.Kind == UnexpectedValue
	// A reply that is only consistent with the failure leaves open whether a race led to it.
	isSymptom := confidence == Consistent && (isValue || cause.GetUnexplainedRequest() != nil)
	switch {
	case f.HasEvidence(ExitIndependent), f.HasEvidence(ToleratedInTrial), f.HasPassedJointly(), f.isUndecided(),
		isValue && f.isUnrefutedQueryError():
		return true
	case f.Kind == HalfApplied && !f.HasEvidence(RefutedByTrial):
		return true
	case f.IsCycle && f.GetGenerality() <= 1 &&
		(f.HasEvidence(RefutedByTrial) || confidence == Unconfirmed || isSymptom && !f.HasEvidence(PrivateFileConflict)):
		return true
	case f.Fault != nil:
		return false
	default:
		return confidence == Unconfirmed && !f.HasEvidence(RefutedByTrial) || f.GetTier() <= TierNamed && f.GetEffect() != EffectUnknown
	}
}

// isUndecided reports whether a trial of the finding ran, and could not simulate a consequence of its change.
func (f *Finding) isUndecided() bool {
	return !f.HasEvidence(RefutedByTrial) && (f.HasEvidence(UnsimulatedRequests) ||
		f.HasEvidence(UnfollowedChange) && f.IsCycle && f.GetEffect() == EffectUnknown && !f.HasEvidence(PrivateFileConflict))
}

// isUnrefutedQueryError reports whether the finding is a failed query, in whose place the script may have used a default.
func (f *Finding) isUnrefutedQueryError() bool {
	if f.Fault == nil || f.Fault.Request == nil || !f.Fault.Request.IsQuery() || f.HasEvidence(RefutedByTrial) {
		return false
	}
	return f.HasEvidence(ToleratedInTrial) || f.Fault.Request.IsFailed() && !f.HasEvidence(ProbablyHandled)
}

// GetUnexplainedRequest returns the request of a finding that names only the reply at which the script failed, or nil.
func (f *Finding) GetUnexplainedRequest() *graph.Request {
	if f.Kind == ExternalWrite && !f.Subject.IsFile {
		return f.Subject.Request
	}
	requests := f.ListRequests()
	isSymptom := f.Kind == UnexpectedValue || f.Kind == KindError || f.Kind == Timeout && f.Fault == nil
	if isSymptom && len(requests) == 1 && f.Feeds == nil && requests[0].ReplyAccess != 0 && !requests[0].IsFile {
		return requests[0]
	}
	return nil
}

// GetShownRequest returns the request of the failing script in which the finding shows, or nil.
func (f *Finding) GetShownRequest() *graph.Request {
	switch {
	case f.Fault != nil && f.Fault.Request != nil:
		return f.Fault.Request
	case f.Subject != nil:
		return f.Subject.Request
	case f.UnblockedWait != nil && f.UnblockedWait.Request != nil:
		return f.UnblockedWait.Request
	default:
		return f.GetUnexplainedRequest()
	}
}

// IsShownIn reports whether the finding, which may be nil, shows in request. That may be from another graph.
func (f *Finding) IsShownIn(request *graph.Request) bool {
	return f != nil && f.GetShownRequest() != nil && f.GetShownRequest().ID == request.ID
}

// CopyLinks takes what links known to the failure. known shows in the request of f.Subject, maybe in another graph.
func (f *Finding) CopyLinks(known *Finding) {
	f.Evidence = slices.DeleteFunc(slices.Clone(known.Evidence), func(own Evidence) bool { return own.Limit != "" })
	if f.Alternatives = known.Alternatives; known.Fault != nil || known.Kind == Timeout {
		f.Kind = known.Kind
	}
	if known.Fault != nil {
		f.Fault = new(*known.Fault)
		f.Fault.Request = f.Subject.Request
	}
	if known.UnblockedWait != nil && known.UnblockedWait.Request == known.GetShownRequest() {
		f.UnblockedWait = new(*known.UnblockedWait)
		f.UnblockedWait.Request = f.Subject.Request
	}
}
