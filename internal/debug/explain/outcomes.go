package explain

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
)

// isRetryOf reports whether a request repeats an earlier one of the same actor.
func (g *conflictGraph) isRetryOf(retry, attempt *request) bool {
	return retry != attempt && retry.channelID == attempt.channelID && g.isSameActor(retry, attempt) && retry.sendTime.After(attempt.sendTime) &&
		(retry.sent != nil && bytes.Equal(retry.sent, attempt.sent) || retry.hasSameText(attempt) && bytes.Equal(getBody(retry.sent), getBody(attempt.sent)))
}

// isAbandonedAttempt reports whether attempt has an unknown outcome, and retry repeats it.
func (g *conflictGraph) isAbandonedAttempt(attempt, retry *request) bool {
	return attempt.outcome == protocol.OutcomeUnknown && g.isRetryOf(retry, attempt)
}

// hasRivalWrite reports whether another actor's write, which the actor of a rejected retry had not read, can have caused the rejection.
func (g *conflictGraph) hasRivalWrite(attempt, retry *request) bool {
	rejected := cmp.Or(findFirst(retry.operations, (*operation).isRejected), getMainOperation(retry))
	before, _ := g.splitAt(g.listOverlapping(rejected), retry.position)
	for _, other := range slices.Backward(before) {
		switch {
		case g.isSameActor(other.request, retry):
			if other.position < attempt.position && !g.isRetryOf(retry, other.request) {
				return false
			}
		case !other.isWrite():
		case other.Kind == protocol.KindDelete && rejected.isInsert():
			if other.target == rejected.target {
				return false
			}
		case !rejected.IsWide() && other.target == rejected.target && !strings.HasPrefix(retry.summary, "POST ") || g.haveCommonValue(retry, other.request):
			return true
		}
	}
	return false
}

// findDuplicateRetry matches a change that is not idempotent, or that was refused, and whose other attempt had an unknown outcome.
func (g *conflictGraph) findDuplicateRetry(change *operation) *finding {
	if !change.isCumulative() && !change.isRejected() && !change.isInsert() {
		return nil
	}
	// A script may poll and log for any length of time before it retries.
	before, after := g.selectActorRequests(change.request, maxSpanLength, func(other *request) bool {
		return other.channelID == change.channelID && len(other.operations) > 0 && (other.hasMutation() || other.outcome != protocol.OutcomeAcknowledged || other.isRefused())
	})
	requests := slices.Concat(before, after)
	attempt, retry := change.request, change.request
	if index := slices.IndexFunc(requests, func(other *request) bool {
		return g.isAbandonedAttempt(other, change.request)
	}); index >= 0 {
		attempt = requests[index]
	} else if index := slices.IndexFunc(requests, func(other *request) bool { return g.isRetryOf(other, change.request) }); index >= 0 && change.outcome == protocol.OutcomeUnknown {
		retry = requests[index]
	} else {
		return nil
	}
	if retry.isRefused() && retry.outcome != protocol.OutcomeUnknown && (!retry.mayBeRefusedAsRepetition() || g.hasRivalWrite(attempt, retry)) {
		return nil
	}
	if insert := getMainOperation(retry); !retry.isRefused() {
		_, later := g.listNeighbors(insert)
		if next := findFirst(later, func(other *operation) bool {
			return other.Kind == protocol.KindDelete || other.listsElementOnce(insert)
		}); next != nil && next.isRead() && attempt.replyAccess != 0 {
			return nil
		}
	}
	return g.newRetryCycle(change, attempt, retry)
}

// listsElementOnce reports whether the read, which selects no page by a query string, returned a JSON array that has the element of insert, and has one of its tokens only once.
func (o *operation) listsElementOnce(insert *operation) bool {
	list, element := getBody(o.received), getBody(insert.sent)
	return insert.isInsert() && !bytes.Contains(o.sent, []byte("?")) && bytes.HasPrefix(list, []byte("[")) && hasAllTokens(list, element) &&
		slices.ContainsFunc(listTokens(element), func(token string) bool { return bytes.Count(list, []byte(token)) == 1 })
}

// newRetryCycle describes two attempts of change.
func (g *conflictGraph) newRetryCycle(change *operation, attempt, retry *request) *finding {
	format, note := "%s got no conclusive reply to %s from %s, and sent it again after %s. The request is not idempotent, so it may have been applied twice.", "retry, may apply it again"
	if retry.isRefused() && retry.outcome != protocol.OutcomeUnknown {
		format, note = "%s got no conclusive reply to %s from %s, and sent it again after %s. The retry was rejected, and no other request that explains that was found, so the first attempt had probably taken effect.", "retry, rejected"
	}
	found := newCycle(DuplicateRetry, change, format, g.getScriptName(attempt), attempt.text.Sent, display.Escape(attempt.channel), display.FormatDuration(retry.sendTime.Sub(attempt.sendTime)))
	found.notes[attempt], found.notes[retry] = map[bool]string{true: "times out, "}[attempt.replyAccess == 0]+"outcome unknown", note
	g.addBusyRequests(found, attempt, retry.sendTime)
	return found
}

// findUnknownOutcome matches a change whose result the script did not learn, and adds what later reads
// at each component saw, and where the same change was acknowledged. waited describes the wait, and may be empty.
func (g *conflictGraph) findUnknownOutcome(change *operation, waited ...statement) *finding {
	if !change.isWrite() || change.outcome != protocol.OutcomeUnknown || change.isAccepted() || change.Kind == protocol.KindPop || change.Kind == protocol.KindLock && change.isBlocking {
		return nil
	}
	if !change.isCumulative() && slices.ContainsFunc(g.listOverlapping(change), func(other *operation) bool {
		return other.outcome == protocol.OutcomeAcknowledged && g.isSameChange(other, change) && other.replyTime.After(change.sendTime)
	}) {
		return nil // a retry succeeded, or this is the retransmission of a request that did
	}
	format := "%s got no reply to its change of %s."
	if change.replyAccess != 0 {
		format = "%s got an inconclusive reply to its change of %s."
	}
	found := newFinding(UnknownOutcome, change, format, g.getScriptName(change.request), g.formatKey(change))
	found.addNote(change, "outcome unknown")
	found.statements = append(found.statements, waited...)
	outcome := g.findOutcome(found, change)
	switch outcome {
	case changeUnknown:
		found.addStatement("It may have taken effect: no read was found that shows whether it did.")
	case changePresent:
		found.addStatement("A later read shows that it took effect anyway.")
	case changeAbsent:
		found.addStatement("A later read did not see it.")
	}
	if last := findLast(g.listOverlapping(change), (*operation).isWrite); last != nil && g.isSameActor(last.request, change.request) && last.isApplied() &&
		last.hasOtherValue(change) && last.sendTime.After(change.sendTime) && outcome != changeAbsent {
		found.addStatement("The peer later acknowledged %s's %s.", g.getScriptName(last.request), last.text.Sent)
	}
	if g.describePeerStates(found, g.listPeerStates(change, change.request), change.channel); found.kind != HalfApplied {
		g.addEarlierTarget(found, change)
	}
	if change.replyAccess != 0 && len(waited) > 0 && found.kind != HalfApplied && outcome != changePresent {
		return nil // an error reply, which says more than that its outcome is unknown
	}
	return found
}

// findMisattributedReply matches a request that took the reply of an abandoned one on its connection for its own.
// A console has no such pairs: its client reads until a pattern matches, and polls in between.
func (g *investigation) findMisattributedReply(last *request) *finding {
	if last.isNotification || last.isUndecoded || last.isVerbatim {
		return nil
	}
	requests := g.byScript[g.GetScriptIndex(last.id.Process)]
	for _, earlier := range slices.Backward(requests[:slices.Index(requests, last)+1]) {
		if earlier == last || earlier.id.Process != last.id.Process || earlier.connection != last.connection {
			continue
		}
		if earlier.sent == nil || earlier.replyAccess < last.access || earlier.access == last.access || !g.hasExpiredBlock(earlier, last) {
			return nil
		}
		found := newCycle(MisattributedReply, getMainOperation(last), "%s stopped waiting for the reply to %s and used the connection again. It then took that reply for the reply to %s.",
			g.getScriptName(last), earlier.text.Sent, last.text.Sent)
		found.notes[earlier], found.notes[last] = "abandoned", "reads the earlier reply"
		return found
	}
	return nil
}
