package detect

import (
	"bytes"
	"cmp"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// isRetryOf reports whether a request repeats an earlier one of the same actor.
func (d *Detector) isRetryOf(retry, attempt *graph.Request) bool {
	return retry != attempt && retry.ChannelID == attempt.ChannelID && d.IsSameActor(retry, attempt) &&
		retry.SendTime.After(attempt.SendTime) &&
		(retry.Sent != nil && bytes.Equal(retry.Sent, attempt.Sent) ||
			retry.HasSameText(attempt) && bytes.Equal(graph.GetBody(retry.Sent), graph.GetBody(attempt.Sent)))
}

// isAbandonedAttempt reports whether attempt has an unknown outcome, and retry repeats it.
func (d *Detector) isAbandonedAttempt(attempt, retry *graph.Request) bool {
	return attempt.Outcome == protocol.OutcomeUnknown && d.isRetryOf(retry, attempt)
}

// hasRivalWrite reports whether another actor's write, which the actor of a rejected retry had not read, can have caused the rejection.
func (d *Detector) hasRivalWrite(attempt, retry *graph.Request) bool {
	rejected := cmp.Or(graph.FindFirst(retry.Operations, (*graph.Operation).IsRejected), graph.GetMainOperation(retry))
	before, _ := d.SplitAt(d.ListOverlapping(rejected), retry.Position)
	for _, other := range slices.Backward(before) {
		switch {
		case d.IsSameActor(other.Request, retry):
			if other.Position < attempt.Position && !d.isRetryOf(retry, other.Request) {
				return false
			}
		case !other.IsWrite():
		case other.Kind == protocol.KindDelete && rejected.IsInsert():
			if other.Target == rejected.Target {
				return false
			}
		case !rejected.IsWide() && other.Target == rejected.Target && (!retry.IsHTTP() || retry.Action != 0) ||
			d.haveCommonValue(retry, other.Request):
			return true
		}
	}
	return false
}

// findDuplicateRetry matches a change that is not idempotent, or that was refused, and whose other attempt had an unknown outcome.
func (d *Detector) findDuplicateRetry(change *graph.Operation) *finding.Finding {
	if !change.IsCumulative() && !change.IsRejected() && !change.IsInsert() {
		return nil
	}
	// A script may poll and log for any length of time before it retries.
	before, after := d.SelectActorRequests(change.Request, graph.MaxSpanLength, func(other *graph.Request) bool {
		return other.ChannelID == change.ChannelID && len(other.Operations) > 0 &&
			(other.HasMutation() || other.Outcome != protocol.OutcomeAcknowledged || other.IsRefused())
	})
	requests := slices.Concat(before, after)
	attempt, retry := change.Request, change.Request
	if index := slices.IndexFunc(requests, func(other *graph.Request) bool {
		return d.isAbandonedAttempt(other, change.Request)
	}); index >= 0 {
		attempt = requests[index]
	} else if index := slices.IndexFunc(requests, func(other *graph.Request) bool {
		return d.isRetryOf(other, change.Request)
	}); index >= 0 && change.Outcome == protocol.OutcomeUnknown {
		retry = requests[index]
	} else {
		return nil
	}
	if retry.IsRefused() && retry.Outcome != protocol.OutcomeUnknown &&
		(!retry.MayBeRefusedAsRepetition() || d.hasRivalWrite(attempt, retry)) {
		return nil
	}
	if attempt.HasError(protocol.ErrorUnavailable) { // the peer said that it did not serve it
		return nil
	}
	return d.newRetryCycle(change, attempt, retry)
}

// newRetryCycle describes two attempts of change.
func (d *Detector) newRetryCycle(change *graph.Operation, attempt, retry *graph.Request) *finding.Finding {
	found := finding.NewFinding(finding.DuplicateRetry, change, fact.NewCall(d.Graph, attempt, attempt), fact.UnknownResult,
		fact.NewRetry(d.Graph, attempt, retry))
	found.IsCycle, found.Notes[attempt], found.Notes[retry] = true, "outcome unknown", "retry"
	found.UnblockedWait = d.NewRequestWait(attempt, retry.SendTime)
	return found
}

// findUnknownOutcome matches a change whose result the script did not learn.
func (d *Detector) findUnknownOutcome(change *graph.Operation) *finding.Finding {
	if !d.hasUnknownOutcome(change) {
		return nil
	}
	found := finding.NewFinding(finding.UnknownOutcome, change, fact.NewCall(d.Graph, change.Request, change.Request))
	d.addOutcome(found.AddNote(change, "outcome unknown"), change)
	return found
}

// findMisattributedReply matches a request that took the reply of an abandoned one on its connection for its own.
// A console has no such pairs: its client reads until a pattern matches, and polls in between.
func (d *FailureDetector) findMisattributedReply(last *graph.Request) *finding.Finding {
	if last.IsNotification || last.IsUndecoded || last.ReplyEnd == protocol.EndPrompt {
		return nil
	}
	requests := d.ByScript[d.GetScriptIndex(last.ID.Process)]
	for _, earlier := range slices.Backward(requests[:slices.Index(requests, last)+1]) {
		if earlier == last || earlier.ID.Process != last.ID.Process || earlier.Connection != last.Connection {
			continue
		}
		if earlier.Sent == nil || earlier.ReplyAccess < last.Access || earlier.Access == last.Access || !d.hasExpiredBlock(earlier, last) {
			return nil
		}
		found := finding.NewFinding(finding.MisattributedReply, graph.GetMainOperation(last), fact.NewLateReply(d.Graph, earlier, last))
		found.IsCycle, found.Notes[earlier], found.Notes[last] = true, "is answered late", "is sent before that reply"
		return found
	}
	return nil
}

func (d *Detector) hasUnknownOutcome(change *graph.Operation) bool {
	if !change.IsWrite() || change.Outcome != protocol.OutcomeUnknown || change.IsAccepted() || change.Kind == protocol.KindPop ||
		change.Kind == protocol.KindLock && change.IsBlocking {
		return false
	}
	// A retry may have succeeded, or this may be the retransmission of a request that did.
	return change.IsCumulative() || !slices.ContainsFunc(d.ListOverlapping(change), func(other *graph.Operation) bool {
		return other.Outcome == protocol.OutcomeAcknowledged && d.isSameChange(other, change) && other.ReplyTime.After(change.SendTime)
	})
}
