package detect

import (
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/event"
)

// NewInputFinding returns a finding that only quotes the request of read.
func (d *Detector) NewInputFinding(read *graph.Operation) *finding.Finding {
	found := finding.NewFinding(finding.UnexpectedValue, read, fact.NewCall(d.Graph, read.Request, read.Request))
	found.Subject = read
	return found.AddNote(read, "has the result")
}

// listPolls returns the last inputs that ended a series of equal requests with equal replies.
func (d *FailureDetector) listPolls() (findings []*finding.Finding) {
	const maxReadCount = 8
	for index, read := range d.ListInputs(maxReadCount) {
		if d.HasOtherWriter(read) || !d.IsEndOfPoll(read.Request) || d.isBackgroundLoop(read.Request) ||
			read.IsFile && (read.ID.Process != d.Failure.ID.Process || !d.SaysTimeout()) {
			continue
		}
		attempts := d.ListRepetitions(read.Request)
		found := finding.NewFinding(finding.Timeout, read, fact.NewWait(d.Graph, &graph.Wait{Process: read.ID.Process, Thread: read.Thread,
			Start: attempts[len(attempts)-1].SendTime, End: read.GetEndTime(), Request: read.Request, AttemptCount: len(attempts)}))
		isLast := index == 0 && d.Failure.Time.Sub(read.SendTime) < max(graph.MaxPollInterval, 2*read.SendTime.Sub(attempts[1].SendTime))
		found.SetEvidence(finding.QuotedInMessage, d.ReportsTimeout() || isLast && (d.SaysTimeout() || d.isEndedByTimer()))
		found.SetEvidence(finding.LastObservation, isLast)
		found.Subject = read
		findings = append(findings, found.AddNote(read, "last attempt"))
	}
	return findings
}

// isEndedByTimer reports whether the script ended by a signal that a timer or a supervisor sends.
func (d *FailureDetector) isEndedByTimer() bool {
	return d.FindTerminatedAncestor(d.Failure.GetOrigin().ID.Process) != event.NoParent
}

// listQuotedReplies returns the last undecoded reply of which the script's message has three consecutive words, as it has of an error.
func (d *FailureDetector) listQuotedReplies() []*finding.Finding {
	for _, read := range d.ListInputs(graph.MaxSpanLength) {
		if read.IsUndecoded && graph.QuotesReply(d.Failure.Full, read.Request) && d.Baseline.FindDeviation(read.Request) == nil {
			found := d.NewInputFinding(read)
			found.AddEvidence(finding.QuotedInMessage)
			return []*finding.Finding{found}
		}
	}
	return nil
}
