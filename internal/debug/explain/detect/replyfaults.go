package detect

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// explainMissingReply returns the finding for a request whose reply did not come or was not complete, or nil.
func (d *FailureDetector) explainMissingReply(ctx context.Context, subject *graph.Request, name string) *finding.Finding {
	if !d.mayLackReply(subject) {
		return nil
	}
	waited, socket := d.FindReplyWait(subject, d.SaysTimeout() || d.Failure.IsKilled), d.FindSocket(subject)
	isClosed := socket != nil && !socket.Disconnect.IsZero() && subject.ReplyAccess == 0
	if isClosed && (waited == nil || !socket.Disconnect.After(waited.End.Add(graph.TimeTolerance))) {
		return d.explainDisconnect(subject, socket, name)
	}
	if waited == nil || !d.isReplyOverdue(waited) || !d.isTimeout(waited) {
		return nil
	}
	if waited.Block.IsUnfinished && d.Processes[waited.Process].WaitStatus == event.UnknownStatus && d.Failure.Time.After(waited.End) {
		waited.End = d.Failure.Time // the end of the process has no time
	}
	found := d.explainTimeout(ctx, waited, d.describeTimeout(ctx, name, waited))
	d.addForeignSender(ctx, found, waited)
	d.addReplyEvidence(found, waited)
	if record := waited.Block.Record; record != nil && record.IsError() {
		found.AccessSteps = append(found.AccessSteps, d.NewNotedStep(record, record.GetErrorName()))
	}
	return setSuccessAlternative(found, subject)
}

// setSuccessAlternative makes a success the only alternative to the reply of subject.
func setSuccessAlternative(found *finding.Finding, subject *graph.Request) *finding.Finding {
	found.Subject = graph.GetMainOperation(subject)
	found.Alternatives = []finding.Alternative{{IsSuccess: true, IsExact: !subject.IsOpaque && !subject.IsQuery()}}
	return found
}

// mayLackReply reports whether a reply to subject may have been due, and was absent or possibly incomplete.
func (d *FailureDetector) mayLackReply(subject *graph.Request) bool {
	switch {
	case subject.IsFile, subject.IsNotification, subject.IsSessionEnd():
		return false
	case d.mayEndByTimeout(subject) && graph.GetSessionEndPattern().Match(subject.Sent):
		return false
	case subject.ReplyAccess == 0:
		return true
	case subject.IsOpaque:
		return !subject.IsFailed()
	default:
		return subject.Outcome == protocol.OutcomeUnknown
	}
}

// hasOnlyEcho reports whether a terminal echoed a command, and sent nothing else.
func hasOnlyEcho(subject *graph.Request) bool {
	return bytes.Equal(bytes.TrimSpace(subject.Received), bytes.TrimSpace(subject.Sent))
}

func endsWithLine(subject *graph.Request) bool {
	return subject.IsOpaque && !hasOnlyEcho(subject) && bytes.HasSuffix(subject.Received, []byte("\n"))
}

// mayEndByTimeout reports whether subject came from a program such as nc, which ends each session by a timeout and then exits with 0.
func (d *FailureDetector) mayEndByTimeout(subject *graph.Request) bool {
	return d.Processes[subject.ID.Process].WaitStatus == 0 && !d.IsInChain(subject.ID.Process) && subject.IsOpaque &&
		(!d.SaysTimeout() || endsWithLine(subject) && d.isPartOfPoll(subject))
}

// isReplyOverdue reports whether a wait ended without the reply to its request, as far as the recording shows that one was due.
func (d *FailureDetector) isReplyOverdue(waited *graph.Wait) bool {
	sent, block, isReported := waited.Request, waited.Block, d.SaysTimeout() || d.Failure.IsKilled
	switch {
	case waited.IsCompletedOutput() && (block.End.Sub(block.Start) < inspect.MaxLoopWork || !isReported):
		return false // a send that succeeded matters only if it used up the script's own time limit
	case hasUnknownReplies(waited) && !isReported:
		return false
	case sent.ReplyAccess == 0:
		return true
	case block.IsSatisfied && block.Thread == sent.Thread, !hasOnlyEcho(sent) && d.IsFollowedByWork(sent.ID.Process, waited.End):
		return false
	case len(block.Awaited) > 1: // an event loop also watches the connections that have had their replies
		pending := d.NewBlockWait(waited.Process, block, time.Time{})
		return pending.Request == nil || pending.IsIdle
	default:
		return true
	}
}

// hasUnknownReplies reports whether the request of a wait is binary, and so does not show whether a reply is due or complete.
func hasUnknownReplies(waited *graph.Wait) bool {
	return waited.Request.IsBinary() && (waited.Request.ReplyAccess != 0 || !waited.Awaited.Description.IsDatagram())
}

// isTimeout reports whether the script gave up a wait for a reply. If that is not known, it sets UnclearWait.
func (d *FailureDetector) isTimeout(waited *graph.Wait) bool {
	sent, isIdle := waited.Request, d.isIdleThread(waited)
	// A script that reads until its peer falls silent, or polls at an interval, ends every complete reply with an expired wait.
	mayBeInterval := !isIdle && sent.ReplyAccess != 0 && sent.IsOpaque && !hasOnlyEcho(sent) && !d.hasGivenUp(waited)
	if mayBeInterval || isIdle && sent.ReplyAccess == 0 && !sent.IsBinary() {
		d.UnclearWait = cmp.Or(d.UnclearWait, waited)
	}
	return !isIdle && !mayBeInterval
}

// isIdleThread reports whether a wait for a reply may be that of a library's I/O thread, which watches its sockets for as long as
// the process runs. Such a wait is a timeout only if a reply was due and the script gave up on it.
func (d *FailureDetector) isIdleThread(waited *graph.Wait) bool {
	sent := waited.Request
	if waited.Block.Thread == 0 || sent.Thread == 0 && d.FindReplyWait(sent, false) != nil {
		return false
	}
	if sent.IsOpaque && (sent.ReplyAccess != 0 || sent.IsBinary()) {
		// The timeout that the script reports may be any other, unless one call expired before it and the thread then stopped waiting.
		block := waited.Block
		hasStopped := !block.IsUnfinished && !block.IsSatisfied && block.CallCount <= 1 && block.End.Before(d.Failure.GetMessageTime())
		return !d.ReportsTimeout() || !hasStopped || sent.IsBinary() && sent.ReplyAccess != 0
	}
	return waited.Block.IsUnfinished && (sent.WaitsForMessage() || !d.Failure.IsKilled && !d.ReportsTimeout())
}

// hasGivenUp reports whether the script's message, a signal or the end of its process shows that a wait took too long.
func (d *FailureDetector) hasGivenUp(waited *graph.Wait) bool {
	return d.ReportsTimeout() || d.wasEndedDuring(waited) || len(d.ListRecentSignals(waited.Process)) > 0
}

// addReplyEvidence adds what links the timeout of a request to the failure.
func (d *FailureDetector) addReplyEvidence(found *finding.Finding, waited *graph.Wait) {
	sent, block := waited.Request, waited.Block
	isReported := d.SaysTimeout() || block.IsUnfinished
	found.SetEvidence(finding.QuotedInMessage, isReported)
	found.SetEvidence(finding.EndedInWait, d.wasEndedDuring(waited))
	if hasUnknownReplies(waited) {
		found.AddAssumption(finding.Consistent, "The traffic was not decoded, so it is not known whether a reply to that message was due.")
	}
	// A wait that another descriptor ended, as when the parent closes stdin, is not the program's own timeout.
	// It is also how a pipeline ends, and the script misses no reply whose output it discards.
	isInPipeline := slices.ContainsFunc(block.Awaited, func(awaited inspect.Awaited) bool { return awaited.Description.IsPair })
	found.SetEvidence(finding.ProbablyHandled, found.Kind == finding.Timeout && d.mayEndByTimeout(sent) &&
		(!block.IsSatisfied && !waited.Awaited.FirstReceive.IsZero() || (!block.IsSatisfied || isInPipeline) && d.hasNoResult(sent)))
	if endsWithLine(sent) && (!isReported && !d.Failure.IsKilled || d.startsChildAfter(sent.ID.Process)) {
		found.AddAssumption(finding.Consistent, "That reply may have been complete, if the script reads until the peer falls silent.")
	}
}

// explainDisconnect returns the finding for a request whose peer closed the connection in place of a reply, or nil if none was due.
func (d *FailureDetector) explainDisconnect(subject *graph.Request, socket *inspect.Handle, name string) *finding.Finding {
	if len(subject.Operations) == 0 && !subject.IsOpaque && !subject.IsSessionSetup() || subject.IsBinary() && !d.SaysTimeout() {
		return nil
	}
	opening := finding.NewStatement("%s closed the connection %s after %s sent %s, with no reply.", display.Escape(subject.Channel),
		d.DescribeDuration(subject.SendTime, socket.Disconnect), name, subject.Text.Sent)
	// A script learns of the end of an idle connection only at its next request.
	mayHaveBeenClosed := socket.Disconnect.Sub(subject.SendTime) < graph.TimeTolerance
	if mayHaveBeenClosed {
		opening = finding.NewStatement("%s closed the connection, which %s noticed when it sent %s and got no reply.",
			display.Escape(subject.Channel), name, subject.Text.Sent)
	}
	note := "gets no reply"
	if subject.IsTruncated {
		note, opening = "is cut off", finding.NewStatement(
			"%s closed the connection before %s had sent all of %s. The script read no reply, although the peer may have sent one.",
			display.Escape(subject.Channel), name, subject.Text.Sent)
	}
	found, hasBlocker := d.explainWait(d.NewRequestWait(subject, socket.Disconnect), opening)
	if !hasBlocker {
		if found = d.findUnknownOutcome(graph.GetMainOperation(subject), opening); found == nil {
			found = &finding.Finding{Kind: finding.KindError, Channel: subject.Channel, Statements: []finding.Statement{opening},
				Notes: map[*graph.Request]string{subject: note}}
		}
		if mayHaveBeenClosed && !subject.IsTruncated {
			d.addIdleTime(found, socket, subject.SendTime)
		}
	}
	return setSuccessAlternative(found, subject)
}

// explainTimeout names the blockers of a wait for a request. Without a lock, it also says what became of a change.
func (d *FailureDetector) explainTimeout(ctx context.Context, waited *graph.Wait, opening finding.Statement) *finding.Finding {
	subject := graph.GetMainOperation(waited.Request)
	found, hasBlocker := d.explainWait(waited, opening)
	if found.Kind == finding.LockWait || found.Kind == finding.Deadlock {
		return found
	}
	if race := d.findMessageRace(ctx, subject); race != nil && subject.Kind != protocol.KindPush && waited.Request.WaitsForMessage() {
		race.Statements = append([]finding.Statement{opening}, race.Statements...)
		return race.AddNote(subject, noteTimeout)
	}
	if change := d.findUnknownOutcome(subject); change != nil && found.Kind == finding.Timeout {
		// The outcome is the heading only if the change took effect, or the script went on without knowing.
		isApplied := slices.Contains(slices.Collect(maps.Values(change.Notes)), finding.NoteHasChange)
		if change.Kind == finding.UnknownOutcome && !isApplied && !d.IsFollowedByWork(waited.Process, waited.End) {
			change.Kind, change.Statements = finding.Timeout, slices.Concat(found.Statements, change.Statements[1:])
		} else {
			change.Statements = slices.Concat(change.Statements[:1], found.Statements[:1], change.Statements[1:], found.Statements[1:])
		}
		change.AccessSteps, change.UnblockedWait = found.AccessSteps, found.UnblockedWait
		change.CopyAssumptions(found)
		change.ContextSteps = found.ContextSteps
		maps.Copy(found.Notes, change.Notes)
		change.Notes, found = found.Notes, change
	}
	if !hasBlocker && waited.Request.HasError(protocol.ErrorLocked, protocol.ErrorDeadlock) {
		found.AddStatement("No holder of that lock was found.")
	}
	return found
}
