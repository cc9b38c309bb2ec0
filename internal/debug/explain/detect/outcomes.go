package detect

import (
	"bytes"
	"cmp"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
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
	if insert := graph.GetMainOperation(retry); !retry.IsRefused() {
		_, later := d.ListNeighbors(insert)
		if next := graph.FindFirst(later, func(other *graph.Operation) bool {
			return other.Kind == protocol.KindDelete || listsElementOnce(other, insert)
		}); next != nil && next.IsRead() && attempt.ReplyAccess != 0 {
			return nil
		}
	}
	return d.newRetryCycle(change, attempt, retry)
}

// listsElementOnce reports whether the read, which selects no page by a query string, returned a JSON array that has the element of
// insert, and has one of its tokens only once.
func listsElementOnce(o *graph.Operation, insert *graph.Operation) bool {
	list, element := graph.GetBody(o.Received), graph.GetBody(insert.Sent)
	return insert.IsInsert() && !bytes.Contains(o.Sent, []byte("?")) && bytes.HasPrefix(list, []byte("[")) && hasAllTokens(list, element) &&
		slices.ContainsFunc(graph.ListTokens(element), func(token string) bool { return bytes.Count(list, []byte(token)) == 1 })
}

// newRetryCycle describes two attempts of change.
func (d *Detector) newRetryCycle(change *graph.Operation, attempt, retry *graph.Request) *finding.Finding {
	found := finding.NewCycle(finding.DuplicateRetry, change, "%s got no conclusive reply to %s from %s, and sent it again after %s.",
		d.GetScriptName(attempt), attempt.Text.Sent, display.Escape(attempt.Channel), d.DescribeDuration(attempt.SendTime, retry.SendTime))
	found.Notes[attempt] = "outcome unknown"
	if attempt.ReplyAccess == 0 {
		found.Notes[attempt] = "times out, outcome unknown"
	}
	if retry.IsRefused() && retry.Outcome != protocol.OutcomeUnknown {
		found.Notes[retry] = "retry, rejected"
		found.AddStatement("The retry was rejected, and no other request that explains that was found, " +
			"so the first attempt had probably taken effect.")
	} else {
		found.Notes[retry] = "retry, may apply it again"
		found.AddStatement("It may have been applied twice.")
	}
	d.addBusyRequests(found, attempt, retry.SendTime)
	return found
}

// findUnknownOutcome matches a change whose result the script did not learn, and adds what later reads
// at each component saw, and where the same change was acknowledged. waited describes the wait, and may be empty.
func (d *Detector) findUnknownOutcome(change *graph.Operation, waited ...finding.Statement) *finding.Finding {
	if !change.IsWrite() || change.Outcome != protocol.OutcomeUnknown || change.IsAccepted() || change.Kind == protocol.KindPop ||
		change.Kind == protocol.KindLock && change.IsBlocking || change.IsTruncated && len(waited) > 0 {
		return nil
	}
	if !change.IsCumulative() && slices.ContainsFunc(d.ListOverlapping(change), func(other *graph.Operation) bool {
		return other.Outcome == protocol.OutcomeAcknowledged && d.isSameChange(other, change) && other.ReplyTime.After(change.SendTime)
	}) {
		return nil // a retry succeeded, or this is the retransmission of a request that did
	}
	format := "%s got no reply to its change of %s."
	if change.ReplyAccess != 0 {
		format = "%s got an inconclusive reply to its change of %s."
	}
	found := finding.NewFinding(finding.UnknownOutcome, change, format, d.GetScriptName(change.Request), d.FormatKey(change))
	found.AddNote(change, "outcome unknown")
	found.Statements = append(found.Statements, waited...)
	outcome := d.findOutcome(found, change)
	switch outcome {
	case changeUnknown:
		found.AddStatement("It may have taken effect: no read was found that shows whether it did.")
	case changePresent:
		found.AddStatement("A later read shows that it took effect anyway.")
	case changeAbsent:
		found.AddStatement("A later read did not see it.")
	}
	if last := graph.FindLast(d.ListOverlapping(change), (*graph.Operation).IsWrite); last != nil &&
		d.IsSameActor(last.Request, change.Request) && last.IsApplied() &&
		last.HasOtherValue(change) && last.SendTime.After(change.SendTime) && outcome != changeAbsent {
		found.AddStatement("The peer later acknowledged %s's %s.", d.GetScriptName(last.Request), last.Text.Sent)
	}
	d.describePeerStates(found, d.listPeerStates(change, change.Request), change.Channel)
	if change.ReplyAccess != 0 && len(waited) > 0 && found.Kind != finding.HalfApplied && outcome != changePresent {
		return nil // an error reply, which says more than that its outcome is unknown
	}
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
		found := finding.NewCycle(finding.MisattributedReply, graph.GetMainOperation(last),
			"%s stopped waiting for the reply to %s and used the connection again. It then took that reply for the reply to %s.",
			d.GetScriptName(last), earlier.Text.Sent, last.Text.Sent)
		found.Notes[earlier], found.Notes[last] = "abandoned", "reads the earlier reply"
		return found
	}
	return nil
}
