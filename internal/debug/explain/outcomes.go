package explain

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
)

// isRetryOf reports whether a request repeats an earlier one of the same actor.
func (g *conflictGraph) isRetryOf(retry, attempt *request) bool {
	return retry != attempt && retry.channelID == attempt.channelID && g.isSameActor(retry, attempt) && retry.sendTime.After(attempt.sendTime) &&
		(retry.sent != nil && bytes.Equal(retry.sent, attempt.sent) || retry.formatSent() == attempt.formatSent() && bytes.Equal(getBody(retry.sent), getBody(attempt.sent)))
}

// findDuplicateRetry matches a change that is not idempotent, or that was refused, and whose other attempt had an unknown outcome.
func (g *conflictGraph) findDuplicateRetry(change *operation) *finding {
	if !change.isCumulative() && !change.isRejected() && !change.isInsert() {
		return nil
	}
	before, after := g.listActorRequests(change.request, maxSpanLength)
	requests := slices.Concat(before, after)
	attempt, retry := change.request, change.request
	if index := slices.IndexFunc(requests, func(other *request) bool {
		return other.outcome == protocol.OutcomeUnknown && g.isRetryOf(change.request, other)
	}); index >= 0 {
		attempt = requests[index]
	} else if index := slices.IndexFunc(requests, func(other *request) bool { return g.isRetryOf(other, change.request) }); index >= 0 && change.outcome == protocol.OutcomeUnknown {
		retry = requests[index]
	} else {
		return nil
	}
	return g.newRetryCycle(change, attempt, retry)
}

// newRetryCycle describes two attempts of change.
func (g *conflictGraph) newRetryCycle(change *operation, attempt, retry *request) *finding {
	format, note := "%s got no conclusive reply to %s from %s, and sent it again after %s. The request is not idempotent, so it may have been applied twice.", "retry, applied again"
	if change.isRejected() {
		format, note = "%s got no conclusive reply to %s from %s, and sent it again after %s. The first attempt had taken effect, so the retry was rejected.", "retry, rejected"
	}
	found := g.newCycle(DuplicateRetry, change, format, g.getScriptName(attempt), attempt.formatSent(), display.Escape(attempt.channel), display.FormatDuration(retry.sendTime.Sub(attempt.sendTime)))
	found.notes[attempt], found.notes[retry] = "times out, outcome unknown", note
	g.addBusyRequests(found, attempt, retry.sendTime)
	return found
}

var getCumulativeVerbPattern = compileLazily(`(?i)^\W*(add|append|incr\w*|decr\w*|insert|push|create|new|allocate)\b`)

// findRepeatedCommand matches an undecoded query that shares a word with an earlier command which adds something, got no reply, and was sent again.
func (g *conflictGraph) findRepeatedCommand(query *request) *finding {
	if !query.isOpaque || query.hasMutation() || query.isFailed() || query.received == nil {
		return nil
	}
	earlier, _ := g.listActorRequests(query, maxObservationCount)
	for _, attempt := range earlier {
		if attempt.channelID != query.channelID || attempt.outcome != protocol.OutcomeUnknown || !getCumulativeVerbPattern().Match(attempt.sent) || countTokens(attempt, listTokens(query.sent)) == 0 {
			continue
		}
		if index := slices.IndexFunc(earlier, func(retry *request) bool { return g.isRetryOf(retry, attempt) && !retry.isFailed() }); index >= 0 {
			found := g.newRetryCycle(getMainOperation(earlier[index]), attempt, earlier[index])
			found.subject, found.isGuess = getMainOperation(query), true
			return found.addNote(found.subject, "sees the result")
		}
	}
	return nil
}

// findUnknownOutcome matches a change whose result the script did not learn, and adds what later reads
// at each component saw, and where the same change was acknowledged. waited describes the wait, and may be empty.
func (g *conflictGraph) findUnknownOutcome(change *operation, waited string) *finding {
	if !change.isWrite() || change.outcome != protocol.OutcomeUnknown || change.isAccepted() || change.Kind == protocol.KindPop || change.Kind == protocol.KindLock && change.isBlocking {
		return nil
	}
	_, after := g.listNeighbors(change)
	if !change.isCumulative() && slices.ContainsFunc(g.listOverlapping(change), func(other *operation) bool {
		return other.outcome == protocol.OutcomeAcknowledged && g.isSameChange(other, change) && other.replyTime.After(change.sendTime)
	}) {
		return nil // a retry succeeded, or this is the retransmission of a request that did
	}
	format := "%s got no reply to its change of %s."
	if change.replyAccess != 0 {
		format = "%s got an inconclusive reply to its change of %s."
	}
	found := g.newFinding(UnknownOutcome, change, format, g.getScriptName(change.request), g.formatKey(change))
	if found.addNote(change, "outcome unknown"); waited != "" {
		found.description += " " + waited
	}
	isApplied := map[string]bool{}
	noteState(found, isApplied, change, after)
	switch hasChange, isDecided := isApplied[change.channel]; {
	case !isDecided:
		found.description += " It may have taken effect: no later read shows whether it did."
	case hasChange:
		found.description += " A later read shows that it took effect anyway."
	default:
		found.description += " A later read did not see it."
	}
	g.compareTargets(found, isApplied, change)
	if earlier, later := g.listActorRequests(change.request, 1); found.kind != HalfApplied && len(earlier) > 0 && len(later) == 0 && earlier[0].channelID == change.channelID &&
		earlier[0].hasMutation() && earlier[0].outcome == protocol.OutcomeAcknowledged && len(change.Value.Bytes) > 0 && getMainOperation(earlier[0]).target != change.target && bytes.Equal(getMainOperation(earlier[0]).Value.Bytes, change.Value.Bytes) {
		found.kind, found.notes[earlier[0]] = HalfApplied, "acknowledged"
		found.description += fmt.Sprintf(" The change is half applied: %s had made it to %s, and made no further request.", g.getScriptName(change.request), g.formatTarget(getMainOperation(earlier[0])))
	}
	if change.replyAccess != 0 && waited != "" && found.kind != HalfApplied && !isApplied[change.channel] {
		return nil // an error reply, which says more than that its outcome is unknown
	}
	return found
}

func (g *conflictGraph) isSameChange(first, second *operation) bool {
	return first.target == second.target && first.Kind == second.Kind && bytes.Equal(first.Value.Bytes, second.Value.Bytes) &&
		g.GetScriptIndex(first.id.Process) == g.GetScriptIndex(second.id.Process)
}

// noteState records whether the later operations at one component show a change.
func noteState(found *finding, isApplied map[string]bool, change *operation, later []*operation) {
	isOverwritten := false
	for _, other := range later {
		_, isDecided := isApplied[other.channel]
		switch {
		case other.outcome != protocol.OutcomeAcknowledged:
		case !other.isRead():
			isOverwritten = true
		case !change.isCumulative() && other.hasObserved(change):
			isApplied[other.channel], found.notes[other.request] = true, "has the change"
			return
		case !isDecided && !isOverwritten && other.hasMissed(change):
			isApplied[other.channel], found.notes[other.request] = false, "lacks the change"
		}
	}
}

// compareTargets makes a finding a half-applied change if some of the targets of the change have it and others do not.
// A target is a component to which the script sent a request, or that its command line names.
func (g *conflictGraph) compareTargets(found *finding, isApplied map[string]bool, change *operation) {
	script := g.GetScriptIndex(change.id.Process)
	isTarget, laterByChannel := map[string]bool{}, map[string][]*operation{}
	for _, other := range g.requests {
		isOwn := g.GetScriptIndex(other.id.Process) == script
		isTarget[other.channel] = isTarget[other.channel] || isOwn || slices.Contains(g.Processes[script].Argv, other.address)
		for _, own := range other.operations {
			switch {
			case own.target != change.target || other.channelID == change.channelID:
			case other.outcome == protocol.OutcomeAcknowledged && !other.isFailed() && g.isSameChange(own, change):
				isApplied[other.channel], found.notes[other] = true, "acknowledged"
			case other.position > change.position:
				laterByChannel[other.channel] = append(laterByChannel[other.channel], own)
			}
		}
	}
	for channel, later := range laterByChannel {
		if isTarget[channel] && !isApplied[channel] {
			noteState(found, isApplied, change, later)
		}
	}
	names := map[bool][]string{}
	for _, channel := range slices.Sorted(maps.Keys(isApplied)) {
		names[isApplied[channel]] = append(names[isApplied[channel]], display.Escape(channel))
	}
	if applied := strings.Join(names[true], ", "); applied != "" && len(names[false]) > 0 {
		found.kind = HalfApplied
		found.description += fmt.Sprintf(" The change is half applied: %s has it and %s does not.", applied, strings.Join(names[false], ", "))
	} else if applied != "" && !isApplied[change.channel] {
		found.description += " The change may be half applied: " + applied + " has it."
	}
}

// findMisattributedReply matches a request that took the reply of an abandoned one on its connection for its own.
// wasAbandoned tells whether the client gave up waiting between two requests.
func (g *conflictGraph) findMisattributedReply(last *request, wasAbandoned func(abandoned, next *request) bool) *finding {
	requests := g.byScript[g.GetScriptIndex(last.id.Process)]
	for _, earlier := range slices.Backward(requests[:slices.Index(requests, last)+1]) {
		if earlier == last || earlier.id.Process != last.id.Process || earlier.connection != last.connection {
			continue
		}
		if earlier.sent == nil || earlier.replyAccess < last.access || earlier.access == last.access || !wasAbandoned(earlier, last) {
			return nil
		}
		found := g.newCycle(MisattributedReply, getMainOperation(last), "%s stopped waiting for the reply to %s and used the connection again. It then took that reply for the reply to %s.",
			g.getScriptName(last), earlier.formatSent(), last.formatSent())
		found.notes[earlier], found.notes[last] = "abandoned", "reads the earlier reply"
		return found
	}
	return nil
}
