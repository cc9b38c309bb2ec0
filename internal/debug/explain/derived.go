package explain

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/model/display"
)

// What a device answers to a ping, a count or the state of a session is derived from all of its settings, and so is
// whether it accepts a command. No footprint ties such a request to a write. This file looks for what went wrong at the peer as a whole.

// getUnexplainedRequest returns the request of a finding that names only the reply at which the script failed, or nil.
func (f *finding) getUnexplainedRequest() *request {
	if requests := f.listRequests(); len(requests) == 1 && f.feeds == nil && requests[0].replyAccess != 0 && !requests[0].isFile &&
		(f.kind == UnexpectedValue || f.kind == KindError || f.kind == Timeout && f.fault == nil) {
		return requests[0]
	}
	return nil
}

// selectSymptom returns the best of the ranked findings if it names only a reply. If none is linked to the failure, it returns one for the last reply, if that could not be tested.
func (i *investigation) selectSymptom(findings []*finding) (*finding, *request) {
	if len(findings) > 0 && findings[0].getTier() < tierRemaining {
		return findings[0], findings[0].getUnexplainedRequest()
	}
	if last := i.listInputs(1); len(last) > 0 && !last[0].isFile && i.effects[last[0].request] == effectUnknown {
		return i.newFinding(UnexpectedValue, last[0], "The last thing that the script learned was %s.", i.describeInput(last[0])).addNote(last[0], ""), last[0].request
	}
	return nil, nil
}

// findCauseAtPeer returns the finding that the best symptom follows from, or nil. If there is none but other actors changed the peer, it says so in the symptom.
func (i *investigation) findCauseAtPeer(ctx context.Context, findings []*finding) *finding {
	symptom, shown := i.selectSymptom(findings)
	if shown == nil {
		return nil
	}
	var own, foreign []*request // latest first
	for _, other := range slices.Backward(i.requests[max(shown.position-maxSearchDistance, 0):shown.position]) {
		if other.channelID != shown.channelID || other.isNotification || !other.mayHaveWritten() && (!other.isFailed() || getQueryPattern().MatchString(other.summary)) {
			continue
		} else if i.isSameActor(other, shown) {
			own = append(own, other)
		} else if !other.isFailed() && i.haveOverlapped(other, shown) {
			foreign = append(foreign, other)
		}
	}
	var found *finding
	if isDevice := shown.isOpaque || slices.Contains([]string{"device", "ssh", "netconf", "snmp"}, i.getProtocol(shown)); isDevice {
		found = i.findDisturbance(ctx, shown, own, foreign, symptom.fault != nil)
	}
	if found == nil && symptom.fault != nil {
		found = i.findInterleavedCommand(shown)
	}
	if found == nil && symptom.fault == nil {
		found = i.findSupersedingRequest(shown, own, foreign)
	}
	if found != nil {
		found.subject, found.feeds, found.isAtSamePeer = getMainOperation(shown), symptom, true
		return found
	}
	for _, other := range i.requests[max(shown.position-maxSearchDistance, 0):min(shown.position+maxSearchDistance, len(i.requests))] {
		if other.channelID == shown.channelID && other.isOpaque && other.mayHaveWritten() && other.sendTime.Before(shown.sendTime) && other.getEndTime().After(shown.replyTime) && !i.isSameActor(other, shown) {
			symptom.description = fmt.Sprintf("%s. %s's %s was still running there, which may have caused it.", strings.TrimRight(symptom.description, "."), i.getActorName(other, shown), other.formatSent())
			symptom.notes[other] = "is still running"
			return nil
		}
	}
	if rivals := slices.DeleteFunc(foreign, func(other *request) bool { return !shown.isOpaque || !hasSameVerb(own, other) }); len(rivals) > 0 && symptom.fault == nil {
		changes := &interference{requests: rivals[:min(len(rivals), maxInterferenceCount)]}
		slices.Reverse(changes.requests)
		symptom.source += fmt.Sprintf(" The reply may follow from other settings, and before it %s.", i.describeInterference(changes, shown))
		symptom.addInterference(changes, "changes the peer").isAmbiguous = true
	}
	return nil
}

func hasSameVerb(requests []*request, other *request) bool {
	return slices.ContainsFunc(requests, func(own *request) bool { return own.formatCallName() == other.formatCallName() })
}

// findDisturbance matches, at the peer of shown, an equal command of another actor, a change of the script that another actor replaced, or one that was refused.
func (i *investigation) findDisturbance(ctx context.Context, shown *request, own, foreign []*request, isError bool) *finding {
	peer := display.Escape(shown.channel)
	for _, other := range foreign {
		name, otherName := i.getActorName(shown, other), i.getActorName(other, shown)
		if isError && other.hasSameText(shown) && other.hasMutation() && other.replyAccess != 0 && !other.isRefused() &&
			(!other.resemblesLock() || i.findRelease(i.requests[other.position+1:shown.position], other, getMainOperation(other)) == nil) {
			found := i.newFinding(WriteConflict, getMainOperation(other), "%s had already sent the same command to %s, and it was accepted.", otherName, peer)
			return found.addNote(getMainOperation(other), "comes first")
		}
		for _, earlier := range own {
			if earlier.position < other.position && !earlier.isFailed() && earlier.formatSent() != other.formatSent() && i.changeSameSetting(earlier, other) &&
				(!isError || countTokens(shown, listNames(earlier)) > 0) && !slices.ContainsFunc(own, func(later *request) bool {
				return later.position > other.position && later.formatSent() == earlier.formatSent()
			}) {
				found := i.newCycle(OverwrittenWrite, getMainOperation(earlier), "%s sent %s to %s, and %s then sent %s.", name, earlier.formatSent(), peer, otherName, other.formatSent())
				return found.addNote(getMainOperation(earlier), "lost write").addNote(getMainOperation(other), "overwrites it")
			}
		}
	}
	for _, refused := range own {
		if refused.isFailed() && refused.hasMutation() && refused.formatSent() != shown.formatSent() && !slices.ContainsFunc(own, func(retry *request) bool { return i.isRetryOf(retry, refused) && !retry.isFailed() }) &&
			(!isError && !getMainOperation(shown).showsChangeOf(refused) || isError && countTokens(shown, listNames(refused)) > 0) {
			found := i.explainFailedReply(ctx, refused, i.getScriptName(refused))
			found.description = fmt.Sprintf("%s. %s went on without that change.", strings.TrimRight(found.description, "."), i.getScriptName(refused))
			return found
		}
	}
	return nil
}

// changeSameSetting reports whether two commands have one footprint or, if that is not known, a name in common.
func (g *conflictGraph) changeSameSetting(first, second *request) bool {
	firstWrite, secondWrite := getMainOperation(first), getMainOperation(second)
	if len(first.operations) > 0 && len(second.operations) > 0 && !firstWrite.hasUnknownFootprint() && !secondWrite.hasUnknownFootprint() {
		return mayOverlap(firstWrite, secondWrite)
	}
	return countTokens(second, listNames(first)) > 0
}

// listNames returns the tokens of a command that are names or numbers, and not words of its syntax.
func listNames(command *request) []string {
	return slices.DeleteFunc(listTokens(getBody(command.sent)), func(token string) bool { return len(token) < 2 || !strings.ContainsAny(token, "0123456789./") })
}

// findSupersedingRequest matches a query of something that the script had created, after another actor sent the same request to create one.
func (i *investigation) findSupersedingRequest(shown *request, own, foreign []*request) *finding {
	for _, creation := range own {
		if !slices.ContainsFunc(listTokens(getBody(creation.received)), func(token string) bool { return isIssuedToken(token, creation, shown) }) {
			continue
		}
		for _, other := range foreign {
			if other.position > creation.position && other.formatSent() == creation.formatSent() {
				found := i.newCycle(WriteConflict, getMainOperation(other), "%s sent %s to %s, and %s then sent the same request.", i.getActorName(shown, other), creation.formatSent(),
					display.Escape(shown.channel), i.getActorName(other, shown))
				return found.addNote(getMainOperation(creation), "comes first").addNote(getMainOperation(other), "comes in between")
			}
		}
	}
	return nil
}
