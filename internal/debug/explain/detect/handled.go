package detect

import (
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/descriptor"
)

// These functions find the faults that the script got over, or never learned of.

// discountHandledFault leaves it to a trial to link such a fault to the failure.
func (d *FailureDetector) discountHandledFault(found *finding.Finding) {
	failed, processIndex := found.Fault.Request, found.Fault.ID.Process
	isQuery := failed != nil && failed.IsQuery()
	if found.Kind == finding.KindError && !found.HasEvidence(finding.QuotedInMessage) {
		switch {
		case isQuery && d.hasNoResult(failed), !isQuery && d.startsChildAfter(processIndex):
			found.AddEvidence(finding.ProbablyHandled)
		default: // a later child may consume the reply, and a later request may report the failure
			found.SetEvidence(finding.FollowedByWork,
				d.startsChildAfter(processIndex) || slices.ContainsFunc(d.Observations, func(later *graph.Request) bool {
					return d.IsOwn(later.ID.Process) && !later.IsFile && later.SendTime.After(found.Fault.Time) && later.HasMutation() &&
						!later.IsRefused() && d.IsSubstantial(later)
				}))
		}
	}
	// The attempts before a success can still use up a time limit.
	isDeadline := d.Failure.IsKilled || found.Kind == finding.LockWait && getExpiryPattern().MatchString(d.Failure.Summary)
	if failed != nil && (found.Kind == finding.Timeout || found.Kind == finding.LockWait) &&
		(failed.ReplyAccess == 0 || failed.IsRefused()) && !isDeadline {
		if retry := d.findSuccessfulRetry(failed); retry != nil {
			found.AddStatement("A later attempt succeeded.")
			if found.HasEvidence(finding.QuotedInMessage) && graph.GetTimeoutReportPattern().MatchString(d.Failure.Summary) &&
				d.Failure.GetMessageTime().After(retry.ReplyTime) {
				found.AddAssumption(finding.Consistent, "The message may also be about another time limit.")
			} else {
				found.AddEvidence(finding.ProbablyHandled)
				found.RemoveEvidence(finding.QuotedInMessage, finding.LastObservation)
			}
		}
	}
	// The word "timeout" in the message is about the last wait.
	if found.Kind == finding.Timeout && found.HasEvidence(finding.QuotedInMessage) && !found.HasEvidence(finding.LastObservation) &&
		!found.HasEvidence(finding.EndedInWait) && slices.ContainsFunc(d.ListInputs(1), func(poll *graph.Operation) bool {
		return poll.SendTime.After(found.Fault.Time) && d.DescribeAttempts(poll.Request) != ""
	}) {
		found.RemoveEvidence(finding.QuotedInMessage)
	}
	isUnmentionedWait := failed == nil && found.Fault.IsWait ||
		failed != nil && !failed.IsRefused() && !graph.ContainsWord(d.Failure.Summary, failed.GetFirstWord())
	if isUnmentionedWait && found.HasEvidence(finding.QuotedInMessage) && !found.HasEvidence(finding.LastObservation) &&
		!found.HasEvidence(finding.EndedInWait) && d.SaysTimeout() && !d.ReportsTimeout() {
		found.AddEvidence(finding.MentionedInMessage)
		found.AddAssumption(finding.Consistent, "The script went on after that wait, and its message may be about something else.")
	}
}

// continuesAfterMessage reports whether the script slept or did work after its message. One change by the main thread counts:
// the recording does not show whether it reports the failure or follows an error that was only logged.
func (d *FailureDetector) continuesAfterMessage() bool {
	messageTime := d.Failure.GetMessageTime()
	isLaterSleep := func(block *inspect.Block) bool {
		return block.Kind == inspect.BlockInSleep && block.Thread == 0 && !block.Start.Before(messageTime)
	}
	if slices.ContainsFunc(d.GetTimeline(d.Failure.GetOrigin().ID.Process).Blocks, isLaterSleep) {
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

// hasNoResult reports whether the child that made sent exited with 0, and had no means to pass on its reply: no child,
// no inherited pipe or terminal to write to, no Unix or accepted connection, and no file that it wrote.
func (d *FailureDetector) hasNoResult(sent *graph.Request) bool {
	processIndex := sent.ID.Process
	if d.Processes[processIndex].WaitStatus != 0 || d.IsInChain(processIndex) ||
		slices.ContainsFunc(d.ListProcessIndexes(), func(child int) bool { return d.Processes[child].Parent == processIndex }) ||
		slices.ContainsFunc(d.ListProcessRequests(processIndex, d.Failure.Time),
			func(own *graph.Request) bool { return own.IsFile && own.HasMutation() }) {
		return false
	}
	return !slices.ContainsFunc(d.GetTimeline(processIndex).Handles, func(handle *inspect.Handle) bool {
		switch description := handle.Description; {
		case description.Stream != descriptor.NoStream || handle.End.Before(sent.SendTime):
			return false
		case description.IsPair:
			return int(description.ID.Process) != processIndex &&
				(description.IsSocket() || description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY)
		case description.IsSocket():
			return description.IsAccepted || description.Family == unix.AF_UNIX && !handle.FirstReceive.IsZero()
		default:
			return description.Terminal != "" || (description.Kind == descriptor.KindFile || description.Kind == descriptor.KindPipe) &&
				description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY
		}
	})
}
