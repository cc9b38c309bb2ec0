package detect

import (
	"slices"
	"time"

	"reprise/internal/debug/explain/contrast"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// addCounts compares the request or the call in which a finding shows with those of the passing starts.
func (d *FailureDetector) addCounts(found *finding.Finding) {
	shown, startCount, usualCount := found.GetShownRequest(), d.Baseline.GetStartCount(), 0
	switch {
	case shown != nil:
		deviation := d.Baseline.FindDeviation(shown)
		if deviation.IsSignificant() {
			found.AddGround(finding.DeviatesFromPassing, fact.NewDeviation(deviation))
		} else if deviation == nil && (found.Fault == nil || !found.Fault.IsWait) {
			usualCount = d.Baseline.CountEqualResults(shown)
			found.SetEvidence(finding.VariesInPassing, len(d.Baseline.ListCounterparts(shown)) >= contrast.MinStartCount)
		}
	case found.Fault != nil && found.Fault.Call != nil:
		usualCount = d.Baseline.CountStarts(func(start *graph.Start) bool {
			return slices.ContainsFunc(start.Errors, found.Fault.Call.IsSimilar)
		})
		if usualCount == 0 && startCount >= contrast.MinStartCount {
			found.AddGround(finding.DeviatesFromPassing, fact.NewUsualResult(0, startCount))
		}
	}
	// A reply that some passing starts had too can still be wrong beside another one.
	if usualCount > 0 && (found.Fault != nil || 2*usualCount > startCount && !found.IsCycle) {
		found.AddGround(finding.UsualInPassing, fact.NewUsualResult(usualCount, startCount))
	}
}

// listDeviations returns a finding for the first and the last results that differ from those of the passing starts, latest first.
// It leaves out the requests of the faults among known, and their earlier attempts.
// A difference in the middle mostly follows from the first.
func (d *FailureDetector) listDeviations(known []*finding.Finding) (findings []*finding.Finding) {
	const maxFirstCount, maxLastCount = 3, 5
	for _, observed := range d.Observations {
		deviation := d.Baseline.FindDeviation(observed)
		if deviation == nil || slices.ContainsFunc(known, func(found *finding.Finding) bool {
			shown := found.GetShownRequest()
			return (found.Fault != nil || found.Kind == finding.Timeout) && shown != nil && d.isEqualAttempt(shown, observed)
		}) {
			continue
		}
		found := d.NewInputFinding(graph.GetMainOperation(observed))
		if deviation.IsSignificant() {
			found.AddGround(finding.DeviatesFromPassing, fact.NewDeviation(deviation))
		}
		findings = append(findings, found)
	}
	if len(findings) > maxFirstCount+maxLastCount {
		findings = slices.Delete(findings, maxLastCount, len(findings)-maxFirstCount)
	}
	return findings
}

// markLastDeviation lets the last unusual result count as the last observation, since all later ones were as in passing starts.
func markLastDeviation(findings []*finding.Finding) {
	var latest time.Time
	for _, found := range findings {
		if found.HasEvidence(finding.DeviatesFromPassing) && found.GetSymptomAccess().Time.After(latest) {
			latest = found.GetSymptomAccess().Time
		}
	}
	for _, found := range findings {
		if found.HasEvidence(finding.DeviatesFromPassing) && found.GetSymptomAccess().Time.Equal(latest) {
			found.AddEvidence(finding.LastObservation)
			found.RemoveEvidence(finding.FollowedByWork)
		}
	}
}

// findEarlyDisconnect returns the fault of a connection that its peer closed after a request on which every passing start went on
// using it, or nil. A client library may only note the close, so that no call fails.
func (d *FailureDetector) findEarlyDisconnect() *finding.Finding {
	isSameConnection := func(first, second *graph.Request) bool {
		return first.ID.Process == second.ID.Process && first.Connection == second.Connection && !second.IsFile
	}
	for index, last := range d.Observations[:min(len(d.Observations), graph.MaxSpanLength)] {
		socket, counterparts := d.FindSocket(last), d.Baseline.ListCounterparts(last)
		isOnSocket := func(other *graph.Request) bool { return isSameConnection(last, other) }
		if socket == nil || socket.Disconnect.IsZero() || !last.HasReply() || len(counterparts) < contrast.MinStartCount ||
			slices.ContainsFunc(d.Observations[:index], isOnSocket) {
			continue
		}
		if slices.ContainsFunc(counterparts, func(other contrast.Counterpart) bool {
			isLater := func(later *graph.Request) bool { return isSameConnection(other.Request, later) && later.HasReply() }
			return !slices.ContainsFunc(other.Start.Requests[other.Request.Position+1:], isLater)
		}) {
			continue
		}
		found := finding.NewKeylessFinding(finding.KindError, last.Channel, fact.NewCall(d.Graph, last, last),
			fact.NewDisconnect(d.Graph, socket))
		found.Fault, found.Notes[last] = &finding.Fault{ID: last.GetAccessID(), Time: socket.Disconnect}, "last use of the connection"
		found.AddGround(finding.DeviatesFromPassing, fact.NewContinuedUse(len(counterparts)))
		for _, first := range d.Observations { // the first request has the identity of the session
			if isOnSocket(first) {
				found.UnblockedWait = d.NewRequestWait(first, first.GetEndTime())
			}
		}
		return found
	}
	return nil
}
