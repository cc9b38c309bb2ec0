package detect

import (
	"slices"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// A worker repeats its requests, with pauses and often with the same replies, just as a script does that polls in vain.

// getDataErrorPattern matches the exceptions that Python raises by itself for a value, and never for a timeout.
var getDataErrorPattern = graph.CompileLazily(`^(\w+\.)*(Index|Key|ZeroDivision|Type|Attribute|JSONDecode)Error\b`)

// discountWorkLoops unlinks the timeouts among findings whose loop may be the script's regular work, so that only a
// trial can link them again. It removes them if the script went on after its error, and so had not given up.
func (d *FailureDetector) discountWorkLoops(findings []*finding.Finding) []*finding.Finding {
	if d.SaysTimeout() || !getDataErrorPattern().MatchString(d.Failure.Summary) {
		return findings
	}
	return slices.DeleteFunc(findings, func(found *finding.Finding) bool {
		if !d.isPollOfValue(found) {
			return false
		}
		found.RemoveEvidence(finding.LastObservation)
		return d.Failure.IsReported
	})
}

// isPollOfValue reports whether found is a timeout in which each request of the failing script got a value.
func (d *FailureDetector) isPollOfValue(found *finding.Finding) bool {
	own := slices.DeleteFunc(found.ListRequests(), func(part *graph.Request) bool { return !d.IsOwn(part.ID.Process) })
	return found.Kind == finding.Timeout && len(own) > 0 && !slices.ContainsFunc(own, func(part *graph.Request) bool {
		attemptCount := d.NewRequestWait(part, part.GetEndTime()).AttemptCount
		return part.IsFile || !part.HasReply() || part.IsRefused() || part.HasEmptyResult() || attemptCount <= 1
	})
}

// isFollowedByElement reports whether a later repetition of attempt took an element, which ended the wait for one.
func (d *FailureDetector) isFollowedByElement(attempt *graph.Request) bool {
	return slices.ContainsFunc(d.Observations, func(later *graph.Request) bool {
		return later.Position > attempt.Position && later.HasSameText(attempt) && d.IsSameActor(later, attempt) &&
			slices.ContainsFunc(later.Operations, isPopOfElement)
	})
}
