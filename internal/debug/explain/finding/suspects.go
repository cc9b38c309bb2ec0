package finding

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// SelectSuspects returns those of the ranked findings others that the reader needs beside cause, which may be nil.
func SelectSuspects(cause *Finding, others []*Finding) (suspects []*Finding) {
	const maxSuspectCount = 4
	var listed []*Finding
	if cause != nil {
		listed = append(listed, cause)
	}
	all := slices.Concat(listed, others)
	for _, found := range others {
		if len(suspects) < maxSuspectCount && found.isRelevantBeside(cause) && !slices.ContainsFunc(listed, found.isCoveredBy) &&
			!found.mattersAtOtherRead(all) && (!isRefuted(found) || !slices.ContainsFunc(suspects, isRefuted) || cause == nil) {
			suspects, listed = append(suspects, found), append(listed, found)
		}
	}
	return suspects
}

// isOpenChange reports whether the finding is a change that may have taken effect in part. That matters whatever ended the script.
func (f *Finding) isOpenChange() bool {
	if f.Fault == nil || f.Fault.Request == nil || f.HasEvidence(RefutedByTrial, UsualInPassing) {
		return false
	}
	return f.Kind == HalfApplied || f.Fault.Request.Outcome == protocol.OutcomeUnknown && f.Fault.Request.MayHaveWritten()
}

func (f *Finding) isCoveredBy(listed *Finding) bool {
	isOtherValue := f.GetEffect() == EffectPassed && f.HasEvidence(MutationTrial) && f.Subject != listed.Subject // of one reply
	if f == listed.Feeds || f.Subject != nil && listed.Notes[f.Subject.Request] != "" && !isOtherValue {
		return true
	}
	return !f.isOpenChange() && !isOtherValue && listed.Channel == f.Channel &&
		(listed.Key == f.Key || listed.Kind == f.Kind && f.IsAcrossFootprints)
}

// mattersAtOtherRead reports whether a refuted finding is an anomaly that was tested at another read too, and is not refuted there.
func (f *Finding) mattersAtOtherRead(all []*Finding) bool {
	return f.HasEvidence(RefutedByTrial) && slices.ContainsFunc(all, func(other *Finding) bool {
		return !other.HasEvidence(RefutedByTrial) && other.HasSameFacts(f)
	})
}

// isRelevantBeside reports whether the reader needs to know of the finding, given cause, which may be nil.
func (f *Finding) isRelevantBeside(cause *Finding) bool {
	isOpen := cause == nil || cause.GetVerdict().Confidence == Unconfirmed
	switch {
	case f.Fault == nil && f.HasEvidence(UsualInPassing, EndedEarly):
		return false
	case f.HasEvidence(ExitIndependent, ToleratedInTrial), f.GetEffect() >= EffectAvoided, f.isOpenChange():
		return true
	case f.HasEvidence(RefutedByTrial):
		return f.IsCycle && f.GetGenerality() <= 1
	case f.HasEvidence(PrivateFileConflict):
		return false
	case f.HasEvidence(UnsimulatedRequests), f.HasEvidence(UnfollowedChange) && f.IsCycle:
		return true
	case f.Fault != nil || f.IsCycle && f.GetGenerality() <= 1:
		// A reply that decides the failure leaves open what led to it, and what it was compared with.
		return (isOpen || cause.Kind == UnexpectedValue) && (f.IsCycle || f.Fault.Request != nil)
	default:
		return isOpen && !f.HasEvidence(UsualInPassing)
	}
}

func isRefuted(f *Finding) bool { return f.GetTier() == tierRefuted }
