package detect

import (
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// These functions find the faults that the script got over.

// continuesAfterMessage reports whether the script slept, printed or did work after its message. One change by the main thread counts:
// the recording does not show whether it reports the failure or follows an error that was only logged.
func (d *FailureDetector) continuesAfterMessage() bool {
	messageTime := d.Failure.GetMessageTime()
	isLaterSleep := func(block *inspect.Block) bool {
		return block.Kind == inspect.BlockInSleep && block.Thread == 0 && !block.Start.Before(messageTime)
	}
	isLaterLine := func(line inspect.OutputLine) bool { return line.Time.After(messageTime) }
	origin := d.Failure.GetOrigin()
	if slices.ContainsFunc(d.GetTimeline(origin.ID.Process).Blocks, isLaterSleep) || slices.ContainsFunc(origin.Lines, isLaterLine) {
		return true
	}
	return d.IsFollowedByWork(d.Failure.ID.Process, messageTime) || slices.ContainsFunc(d.Observations, func(later *graph.Request) bool {
		return d.IsOwn(later.ID.Process) && later.Thread == 0 && later.SendTime.After(messageTime) && !later.IsFile && !later.IsFailed() &&
			!later.IsSessionEnd() && d.IsSubstantial(later)
	})
}

// findSuccessfulRetry returns the last repetition of failed if the peer accepted it, or nil. After a
// new change, such as a rollback, an equal request like COMMIT is no repetition.
func (d *FailureDetector) findSuccessfulRetry(failed *graph.Request) *graph.Request {
	index := slices.IndexFunc(d.Observations, func(retry *graph.Request) bool {
		return d.isRetryOf(retry, failed) && (!failed.IsFile ||
			retry.Operations[0].Kind != protocol.KindUnlock && retry.Operations[0].Target == failed.Operations[0].Target)
	})
	// A database locks one range of its file for several purposes.
	if index < 0 || failed.IsFile && (len(failed.Operations[0].Field) > 0 || !d.Observations[index].HasMutation()) ||
		d.Observations[index].ReplyAccess == 0 || d.Observations[index].IsRefused() {
		return nil
	}
	retry := d.Observations[index]
	earlier, later := d.SelectActorRequests(failed, graph.MaxObservationCount,
		func(other *graph.Request) bool { return !other.IsFile && other.MayHaveWritten() })
	if slices.ContainsFunc(later, func(change *graph.Request) bool {
		return change.SendTime.Before(retry.SendTime) && !d.isRetryOf(change, failed) &&
			!slices.ContainsFunc(earlier, func(first *graph.Request) bool { return d.isRetryOf(change, first) })
	}) {
		return nil
	}
	return retry
}

// addFaultEvidence completes what the recording shows of the link between a fault and the failure.
func (d *FailureDetector) addFaultEvidence(found *finding.Finding) {
	if !found.Fault.IsWait && d.ReadsSharedFileAfter(found.Fault.Time) {
		found.RemoveEvidence(finding.LastObservation)
	}
	failed, hasException := found.Fault.Request, len(d.Failure.TracebackAccesses) > 0
	isQuoted := found.HasEvidence(finding.QuotedInMessage) && !found.HasEvidence(finding.EndedInWait)
	// A script that went on after an error did not die of it.
	found.SetEvidence(finding.FollowedByWork, isQuoted && !hasException && d.continuesAfterMessage())
	if failed != nil && !found.IsCycle && (!failed.HasReply() || failed.IsRefused()) {
		if retry := d.findSuccessfulRetry(failed); retry != nil {
			found.AddFacts(fact.NewRetry(d.Graph, failed, retry)).AddEvidence(finding.RetriedWithSuccess)
			return
		}
	}
	// A wait has no text of its own, and the word "timeout" may stand for any.
	hasOwnText := !found.Fault.IsWait && (failed == nil || failed.HasReply() && (failed.IsRefused() || failed.IsNotFound()))
	found.SetEvidence(finding.EndedByException, isQuoted && hasException && hasOwnText && found.HasEvidence(finding.LastObservation))
}
