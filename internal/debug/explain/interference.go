package explain

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
	"reprise/internal/replay/counterfactual"
)

// Footprints miss dependencies: a command has a wider effect than its words, a login revokes a session, or one service feeds
// another. When a peer's answer is known to have changed between two requests, the change was made by one of the
// requests between them, or by nobody that was recorded. This file ranks those requests without relying on footprints.

// maxInterferenceCount bounds the requests of other actors that a finding shows.
const maxInterferenceCount = 3

// affinity says how plausibly a request changed what another one saw.
type affinity uint8

const (
	affinityNone     affinity = iota
	affinityPeer              // it changed something else at the same peer
	affinityUnknown           // it went to the same peer, and its effect is not known
	affinitySameStep          // it repeats a step that the actor had made itself, such as a login
	affinityValue             // it names the key or the value, at any peer
)

// interference holds the requests of other actors with the highest affinity, in order of effect.
type interference struct {
	requests []*request
	affinity affinity
	// isOneActor means that one actor made them all.
	isOneActor bool
}

// findInterference returns what other actors changed between two requests that saw different states, or nil. observer is the one of the two whose actor is affected.
func (g *conflictGraph) findInterference(earlier, later, observer *request) *interference {
	found, tokens := &interference{}, g.listIdentifyingTokens(earlier, later)
	ownRequests, _ := g.listActorRequests(observer, maxObservationCount)
	for _, other := range g.requests[max(min(earlier.position+1, later.position), later.position-maxSearchDistance):later.position] {
		if !other.mayHaveWritten() || other.isFailed() || other.isNotification || g.isSameActor(other, observer) {
			continue
		}
		level, isSamePeer := affinityNone, other.channelID == observer.channelID && !other.isFile
		switch {
		case countTokens(other, tokens) > 0 && (isSamePeer || !other.isFile || other.operations[0].Value.State == protocol.StateKnown):
			level = affinityValue
		case !isSamePeer:
		case observer.isFailed() && slices.ContainsFunc(ownRequests, func(own *request) bool {
			return own.channelID == other.channelID && own.formatSent() == other.formatSent()
		}):
			level = affinitySameStep
		case len(other.operations) == 0 || slices.ContainsFunc(other.operations, func(own *operation) bool {
			return own.hasUnknownFootprint() && (len(own.Namespace) == 0 && observer.isOpaque || bytes.Equal(own.Namespace, getMainOperation(observer).Namespace))
		}):
			level = affinityUnknown
		default:
			level = affinityPeer
		}
		if level > found.affinity {
			found.affinity, found.requests = level, nil
		}
		if level == found.affinity && level != affinityNone {
			found.requests = append(found.requests, other)
		}
	}
	if len(found.requests) == 0 {
		return nil
	}
	found.isOneActor = !slices.ContainsFunc(found.requests, func(other *request) bool { return !g.isSameActor(other, found.requests[0]) })
	found.requests = found.requests[max(len(found.requests)-maxInterferenceCount, 0):]
	return found
}

// listIdentifyingTokens returns the long words of the key that two requests saw, and the values in which their replies differ.
func (g *conflictGraph) listIdentifyingTokens(earlier, later *request) (tokens []string) {
	const minTokenSize = 4
	key := getMainOperation(later).Key
	candidates := append(listTokens(key), string(key[bytes.LastIndexAny(key, "/:")+1:]))
	for _, token := range listTokens(getMainOperation(later).Value.Bytes) {
		if !containsWord(string(earlier.sent)+" "+string(earlier.received), token) {
			candidates = append(candidates, token)
		}
	}
	// A word such as "description" is syntax. A name has a digit or a separator.
	return slices.DeleteFunc(candidates, func(token string) bool {
		return len(token) < minTokenSize-1 || !strings.ContainsAny(token, "0123456789-./:_") || len(token) < minTokenSize && strings.Trim(token, "0123456789") == ""
	})
}

// describeInterference returns a text such as "b sent validate and discard to 10.0.0.1:22".
func (g *conflictGraph) describeInterference(found *interference, observer *request) string {
	var text strings.Builder
	for index, other := range found.requests {
		if index > 0 {
			text.WriteString(" and ")
		}
		if index == 0 || !g.isSameActor(other, found.requests[index-1]) {
			text.WriteString(g.getActorName(other, observer) + map[bool]string{false: " sent ", true: " called "}[other.isFile])
		}
		if text.WriteString(other.formatSent()); other.channelID != observer.channelID && !other.isFile {
			text.WriteString(" to " + display.Escape(other.channel))
		}
	}
	return text.String()
}

func (f *finding) addInterference(found *interference, note string) *finding {
	for _, other := range found.requests {
		f.notes[other] = cmp.Or(f.notes[other], note)
	}
	return f
}

// findHiddenWrite explains a read that differs from the last known state by a request whose footprint does not show that it wrote there. It may return nil.
func (g *conflictGraph) findHiddenWrite(previous, read *operation) *finding {
	between := g.findInterference(previous.request, read.request, read.request)
	if between == nil || between.affinity == affinityPeer && !read.isOpaque {
		return nil
	}
	reader, requests := g.getActorName(read.request, between.requests[0]), g.describeInterference(between, read.request)
	found := g.newFinding(ObservedWrite, read, "%s changed before %s read it. No request names it as its key, but in between %s.", g.formatKey(read), reader, requests)
	if g.isSameActor(previous.request, read.request) && previous.isWrite() {
		found = g.newCycle(OverwrittenWrite, read, "%s's write of %s was gone when it read it back. In between, %s.", reader, g.formatKey(read), requests)
	}
	mayChangeValue := slices.ContainsFunc(between.requests, func(other *request) bool {
		return !getNeutralCommandPattern().MatchString(other.summary) || getWholeConfigurationPattern().MatchString(other.summary) || strings.Contains(other.formatSent(), `\n`)
	})
	found.isGuess, found.isAmbiguous = true, between.affinity == affinityPeer || !between.isOneActor || between.affinity == affinityUnknown && !mayChangeValue
	return found.addNote(previous, "last known value").addInterference(between, "may change it").addNote(read, "reads another value")
}

// findLateHiddenWrite matches a read whose answer another actor later got differently, after a write at another component that names the key.
func (g *conflictGraph) findLateHiddenWrite(read *operation) *finding {
	_, after := g.listNeighbors(read)
	later := findFirst(after, func(other *operation) bool {
		return other.isWrite() || other.target == read.target && other.Value.State != protocol.StateUnknown && !other.hasEqualValue(read)
	})
	if later == nil || later.isWrite() || read.isFile || read.Value.State == protocol.StateUnknown {
		return nil
	}
	between := g.findInterference(read.request, later.request, read.request)
	if between == nil || between.affinity != affinityValue {
		return nil
	}
	found := g.newFinding(EarlyRead, read, "%s read %s before %s, after which the answer was different. Nothing makes it wait for that.",
		g.getActorName(read.request, between.requests[0]), g.formatKey(read), g.describeInterference(between, read.request))
	found.isGuess, found.isAmbiguous = true, !between.isOneActor
	return found.addAlternative(read, alternative{restored: later}).addNote(read, "early read").addInterference(between, "late write").addNote(later, "gets another answer")
}

// addChangeBeforeError says what other actors did between an error and the last time that the peer accepted such a request.
func (g *conflictGraph) addChangeBeforeError(found *finding, failed *request) {
	earlier, _ := g.listActorRequests(failed, maxObservationCount)
	index := slices.IndexFunc(earlier, func(own *request) bool {
		// The peer accepted a request of the same form, or issued a value that the failed one presents.
		return own.channelID == failed.channelID && !own.isFile && own.replyAccess != 0 && !own.isFailed() && (counterfactual.IsSimilar([]byte(own.formatSent()), []byte(failed.formatSent())) ||
			slices.ContainsFunc(listTokens(getBody(own.received)), func(token string) bool { return isIssuedToken(token, own, failed) }))
	})
	if index < 0 {
		g.addChangesOfSharedState(found, failed)
		return
	}
	between := g.findInterference(earlier[index], failed, failed)
	if between == nil || between.affinity < affinityUnknown || failed.isFailed() && !failed.isOpaque && !bytes.HasPrefix(failed.received, []byte("HTTP/")) {
		return
	}
	found.notes[earlier[index]] = cmp.Or(found.notes[earlier[index]], "is accepted")
	found.description = fmt.Sprintf("%s. It had accepted %s %s earlier. In between, %s, which may have caused the refusal.", strings.TrimRight(found.description, "."),
		earlier[index].formatSent(), g.describeDuration(earlier[index].sendTime, failed.sendTime), g.describeInterference(between, failed))
	found.addInterference(between, "comes in between")
}

// addChangesOfSharedState names the changes of other actors that a refused command without operands, such as commit, would have applied.
func (g *conflictGraph) addChangesOfSharedState(found *finding, failed *request) {
	if len(strings.Fields(failed.formatSent())) != 1 || !failed.isOpaque && !slices.ContainsFunc(failed.operations, func(own *operation) bool { return own.IsWide() }) {
		return
	}
	pending := &interference{}
	for _, other := range slices.Backward(g.requests[max(failed.position-maxSearchDistance, 0):failed.position]) {
		if other.channelID != failed.channelID || other.isFailed() {
			continue
		} else if other.formatSent() == failed.formatSent() || len(pending.requests) == maxInterferenceCount {
			break
		} else if other.hasMutation() && !g.isSameActor(other, failed) {
			pending.requests = slices.Insert(pending.requests, 0, other)
		}
	}
	if len(pending.requests) > 0 {
		found.description = fmt.Sprintf("%s. Before it, %s, with no %s after that, which may have caused the refusal.", strings.TrimRight(found.description, "."), g.describeInterference(pending, failed), failed.formatSent())
		found.addInterference(pending, "is still pending")
	}
}

var getWholeConfigurationPattern = compileLazily(`(?i)^(commit|rollback|discard|abort|reload|restore)\b`)

// findInterleavedCommand matches a query of a peer without a decoder, after commands of the script between which another actor sent
// one of unknown effect. A peer with one context for all its clients then applies the script's later commands elsewhere. It may return nil.
func (g *conflictGraph) findInterleavedCommand(query *request) *finding {
	if !query.isOpaque || query.mayHaveWritten() || query.received == nil {
		return nil
	}
	commands := g.listOwnCommands(query)
	if len(commands) == 0 {
		return nil
	}
	first, last := commands[len(commands)-1], commands[0]
	between := g.findInterference(first, last, query)
	if between == nil || between.affinity < affinityUnknown {
		// After the script's last command, only one that acts on the whole configuration can still disturb its change.
		last, between = query, &interference{isOneActor: true}
		for _, other := range g.requests[commands[0].position:query.position] {
			if other.channelID == query.channelID && !other.isFailed() && !g.isSameActor(other, query) && getWholeConfigurationPattern().MatchString(other.summary) {
				between.requests = []*request{other}
			}
		}
	}
	if len(between.requests) == 0 {
		return nil
	}
	read := getMainOperation(query)
	found := g.newCycle(WriteCycle, read, "The commands of two scripts interleaved on %s: between %s's %s and its %s, %s.", display.Escape(query.channel), g.getActorName(query, between.requests[0]),
		first.formatSent(), last.formatSent(), g.describeInterference(between, query))
	for _, command := range commands {
		found.notes[command] = ""
	}
	found.subject, found.isGuess, found.isAmbiguous = read, true, !between.isOneActor
	return found.addInterference(between, "comes in between").addNote(read, "sees the result")
}

// listOwnCommands returns the last requests that may have changed the peer of a query and that its script made since its previous query there, latest first.
func (g *conflictGraph) listOwnCommands(query *request) (commands []*request) {
	const maxCommandCount = 6
	earlier, _ := splitRequests(g.byScript[g.GetScriptIndex(query.id.Process)], query)
	for _, own := range slices.Backward(earlier[max(len(earlier)-maxSearchDistance, 0):]) {
		if own.channelID != query.channelID || own.isNotification || !g.isSameActor(own, query) {
			continue
		} else if len(commands) == maxCommandCount || !own.mayHaveWritten() && len(commands) > 0 {
			break
		} else if own.mayHaveWritten() {
			commands = append(commands, own)
		}
	}
	return commands
}

// isIssuedToken reports whether a peer made up a value in its reply to one request, and the script sent it back in another.
func isIssuedToken(token string, issuing, presenting *request) bool {
	const minTokenSize = 4
	return len(token) >= minTokenSize && strings.ContainsAny(token, "0123456789") && !containsWord(string(issuing.sent), token) && containsWord(string(presenting.sent), token)
}
