package explain

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/display"
)

// strength says how well the evidence separates a blocker from the bystanders of a wait.
type strength int

const (
	// strengthOpen means only that the hold was open during the wait. It is listed, and never named as the cause.
	strengthOpen strength = iota
	// strengthCircumstantial means that the peer behaved as if the hold used up its capacity.
	strengthCircumstantial
	// strengthRelated means that the hold names what the waiter needed, or that its end let a waiter go on.
	strengthRelated
	// strengthOverlapping means that decoded footprints may overlap, and strengthExact that they are equal.
	strengthOverlapping
	strengthExact
)

// blocker is an actor's hold on what a wait needed, or the actor that was to produce it.
type blocker struct {
	process int
	thread  uint32
	// kind is that of a finding with this blocker.
	kind     Kind
	strength strength
	// end is zero if the hold was not released.
	start, end time.Time
	// text follows the actor's name in a sentence.
	text string
	// request began the hold, or is nil. notes and steps have the roles of its requests and calls.
	request *request
	notes   map[*request]string
	steps   []*Step
	// key is the raw footprint, if it is known.
	key string
	// isOutstanding means that the hold is request itself, which had no reply yet.
	isOutstanding bool
	// isCapacity means that the hold is one of several interchangeable ones, so that it closes no cycle.
	isCapacity bool
	// isPossibility means that text states a hold which only timing or wording suggests.
	isPossibility bool
	// doubt, if not empty, is a sentence on why a hold that certainly existed may not have delayed the wait.
	doubt string
}

func newRequestBlocker(held *request, kind Kind, evidence strength, note, format string, arguments ...any) *blocker {
	return &blocker{process: held.id.Process, thread: held.thread, kind: kind, strength: evidence, start: held.sendTime,
		text: fmt.Sprintf(format, arguments...), request: held, notes: map[*request]string{held: note}}
}

// setRelease notes the end of a hold. release may be nil.
func (b *blocker) setRelease(release *request, note string) *blocker {
	if release != nil {
		b.end, b.notes[release] = release.sendTime, note
	}
	return b
}

// coversWait reports whether the hold lasted from before the middle of a wait until after it.
func (b *blocker) coversWait(waited *wait) bool {
	return b.start.Before(waited.getMiddle()) && (b.end.IsZero() || b.end.After(waited.getMiddle()))
}

var (
	// getCapacityPattern matches the replies by which a peer says that others use up its capacity.
	getCapacityPattern = compileLazily(`(?i)too many|max(imum)?[ _-]?(\w+[ _-]){0,3}(client|connection|session|user|startup)|(connection|session|user) (slots|limit)|` +
		`(lines?|ports?|vtys?|consoles?) .{0,20}(busy|in use)|no (free|more|available) |exhausted|overload|rate.limit|\b(429|502|503)\b`)
	// getOccupiedPattern matches those by which it says that another client has what the request needs.
	getOccupiedPattern = compileLazily(`(?i)\bbusy\b|in use|in-use|locked|lock.denied|lock wait|lock timeout|\block\b.{0,30}(held|failed)|(get|acquire|obtain)\w* (the |a )?lock|` +
		`in progress|try again|occupied|reserved by|held by|another (user|session|client|process|operation)|\b423\b`)
	getClaimPattern = compileLazily(`(?i)\b(f?locks?|pause|exclusive|reserv\w+|acquire|freeze|claim|checkout|lease|suspend|backup stage)\b`)
	// getGlobalClaimPattern matches the claims that can hold up requests on any resource.
	getGlobalClaimPattern = compileLazily(`(?i)\b(pause|freeze|suspend|exclusive|backup stage|with read lock)\b`)
	getReleasePattern     = compileLazily(`(?i)unlock|unpause|unfreeze|release|resume|checkin|close-session|^\W*(del|delete|exit|quit|end|logout|abort|rollback)\b`)
	// getTableLockPattern matches the statements that conflict with every other use of their table.
	getTableLockPattern = compileLazily(`(?i)(^|;)\W*(alter|drop|truncate|rename|lock|vacuum|reindex|cluster|refresh|optimize|flush|create\s+(or\s+replace\s+)?(unique\s+)?(index|trigger))\b`)
)

// peerActivity is what the other connections of a peer did around a wait.
type peerActivity struct {
	*conflictGraph
	waited *wait
	// sent is the waiter's request, or an empty one. reply is the text of its refusal, if any.
	sent  *request
	reply string
	// others are in order of effect. answered were sent and answered during the wait, and outstanding had no reply in its middle.
	others, answered, outstanding []*request
	// tokens are the operands of sent that no answered request has. An answered read says nothing about a write.
	tokens []string
	// fastShapes is filled by isUsuallyFast.
	fastShapes map[string]bool
}

func (g *conflictGraph) newPeerActivity(waited *wait) *peerActivity {
	activity := &peerActivity{conflictGraph: g, waited: waited, sent: waited.request}
	if activity.sent == nil {
		activity.sent = &request{id: traffic.RequestID{Process: waited.process}, thread: waited.thread, sendTime: waited.start, address: waited.awaited.Peer.String(), channel: waited.awaited.Peer.String(), isOpaque: true}
	}
	sent, middle := activity.sent, waited.getMiddle()
	if sent.isRefused() && waited.block == nil {
		activity.reply = sent.formatReply() + " " + string(getBody(sent.received))
	}
	g.holderScanCount += len(g.requests)
	for _, other := range g.requests {
		isSamePeer := other.channelID == sent.channelID || sent.channelID == 0 && other.address == sent.address && g.isSamePeer(other.id.Process, waited.process, waited.awaited.Peer)
		isOwn := other == sent || g.isRetryOf(sent, other) || g.isRetryOf(other, sent) || !sent.isFile && g.getRelation(other, sent) == sameConnection
		if !isSamePeer || isOwn || other.isNotification {
			continue
		}
		activity.others = append(activity.others, other)
		// A request that its client abandoned may still be running, but one that needs no reply is not.
		if other.isOutstandingAt(middle) && !other.waitsForMessage() && (other.replyTime.Sub(other.sendTime) > min(waited.getDuration()/4, timeTolerance) && other.replyAccess != 0 || other.replyAccess == 0 && g.findReplyWait(other, true) != nil) {
			activity.outstanding = append(activity.outstanding, other)
		} else if other.sendTime.After(waited.start) && other.replyAccess != 0 && other.replyTime.Before(waited.end) && (sent.replyAccess == 0 || (sent.replyTime.Sub(other.replyTime)).Abs() > timeTolerance) && other.isServed() {
			activity.answered = append(activity.answered, other)
		}
	}
	slices.SortStableFunc(activity.outstanding, func(first, second *request) int { return first.sendTime.Compare(second.sendTime) })
	activity.tokens = slices.DeleteFunc(listOperands(sent), func(token string) bool {
		return slices.ContainsFunc(activity.answered, func(other *request) bool {
			return (sent.isPlainRead() || !other.isPlainRead()) && containsWord(other.formatSent(), token)
		})
	})
	return activity
}

// getStatement returns a text to match words in. The summary of a prepare or of a long SQL statement lacks some. It is not masked.
func (r *request) getStatement() string {
	isShortened := strings.HasSuffix(r.formatSent(), "...") && (getSelectPattern().MatchString(r.summary) || getWritePattern().MatchString(r.summary))
	if r.sent != nil && (isShortened || strings.HasPrefix(r.summary, "(prepare")) {
		return string(r.sent)
	}
	return r.formatSent()
}

// listOperands returns the words of a request after its verb that may name a resource.
func listOperands(sent *request) []string {
	const minTokenSize = 3
	tokens := listTokens([]byte(sent.getStatement()))
	return slices.DeleteFunc(tokens[min(len(tokens), 1):], func(token string) bool { return len(token) < minTokenSize || isSQLKeyword(token) })
}

// isSessionSetup reports whether a request only opens a session, which another process of a server may do while it is busy.
func (r *request) isSessionSetup() bool {
	return strings.HasPrefix(r.summary, "(") && !strings.HasPrefix(r.summary, "(prepare")
}

// isServed reports whether the reply to a request shows that its peer had capacity.
func (r *request) isServed() bool {
	reply := r.formatReply()
	return !r.isSessionSetup() && (!r.isFailed() || !getCapacityPattern().MatchString(reply) && !getOccupiedPattern().MatchString(reply) && !getTimeoutPattern().MatchString(reply))
}

// waitsForMessage reports whether a request is a blocking pop or a watch, which takes long without loading its peer.
func (r *request) waitsForMessage() bool {
	return findSubscription(r) != nil || !r.hasMutation() && len(r.operations) > 0 && r.hasUsedOwnTimeout() && !r.operations[0].isOnLock() || r.isBlocking && slices.ContainsFunc(r.operations, func(own *operation) bool {
		return own.Kind == protocol.KindPop || !own.isOnLock() && own.isRead() && own.Value.State == protocol.StateAbsent && own.KeyColumns == ""
	})
}

func (a *peerActivity) sharesOperand(other *request) bool {
	return slices.ContainsFunc(a.tokens, func(token string) bool { return containsWord(other.formatSent(), token) })
}

// isTimed reports whether the request took time, as opposed to being refused at once.
func (a *peerActivity) isTimed() bool {
	return a.reply == "" || a.sent.getEndTime().Sub(a.sent.sendTime) > 2*timeTolerance
}

// listBlockers returns every hold of another connection that was open during the wait.
func (a *peerActivity) listBlockers() []*blocker {
	blockers := a.listLockHolders()
	if a.sent.isFile || a.sent.waitsForMessage() {
		return append(blockers, a.listClaims()...)
	}
	blockers = slices.Concat(blockers, a.listOpenTransactions(), a.listClaims(), a.listOutstandingRequests())
	for _, held := range blockers {
		if held.strength < strengthRelated && !held.isOutstanding && a.hasFreedWaiter(held) {
			held.strength, held.text = strengthRelated, held.text+", and a request that had waited was answered as soon as that ended"
		}
	}
	if !slices.ContainsFunc(blockers, func(held *blocker) bool { return held.strength > strengthOpen }) {
		blockers = slices.Concat(blockers, a.listDisruptions(), a.listPromptChanges(), a.listBackendLocks(), a.listHeavyClients(), a.listOpenConnections())
	}
	return blockers
}

// hasFreedWaiter reports whether the reply to the wait, or to an equal request that waited too, came right after the end of a hold.
func (a *peerActivity) hasFreedWaiter(held *blocker) bool {
	return !held.end.IsZero() && slices.ContainsFunc(append([]*request{a.sent}, a.others...), func(other *request) bool {
		delay := other.replyTime.Sub(held.end)
		return delay >= 0 && delay < timeTolerance && held.end.Sub(other.sendTime) > 2*timeTolerance && !other.isRefused() && (other == a.sent || a.sharesOperand(other))
	})
}

// getSessionEnd returns when the connection of a request was closed.
func (g *conflictGraph) getSessionEnd(sent *request) time.Time {
	if socket := g.findSocket(sent); socket != nil {
		return socket.End
	}
	_, end := g.getLifetime(sent.id.Process)
	return end
}

// describeActivity says what the peer did during a wait that has no blocker.
func (a *peerActivity) describeActivity() string {
	const minDuration = 100 * time.Millisecond
	if a.sent.waitsForMessage() && a.waited.getDuration() >= minDuration {
		return a.describeMissingProducer(a.waited)
	} else if a.sent.isFile || a.sent.waitsForMessage() || !a.isTimed() || a.waited.attemptCount > 1 {
		return ""
	}
	text := ""
	if awaited := a.waited.awaited; awaited != nil && !awaited.IsConnecting && !awaited.Description.IsDatagram() && awaited.FirstReceive.IsZero() && a.waited.getDuration() >= minDuration {
		text = " The connection was accepted, and nothing ever arrived on it."
	}
	switch {
	case len(a.answered) > 0:
		return text + " The service answered " + display.FormatCount(len(a.answered), "other request", "other requests") + " meanwhile."
	case len(a.outstanding) > 0 && !a.isConcurrentPeer() && len(a.listOutstandingRequests()) == 0 && !slices.ContainsFunc(a.others, func(other *request) bool {
		return other.replyTime.Sub(a.waited.start) > timeTolerance && a.waited.end.Sub(other.replyTime) > timeTolerance && !other.isSessionSetup()
	}):
		text += fmt.Sprintf(" The service answered nobody meanwhile: %s also waiting, first %s's %s.", display.FormatCount(len(a.outstanding), "other request was", "other requests were"),
			a.getActorName(a.outstanding[0], a.sent), a.outstanding[0].formatSent())
		for _, last := range slices.Backward(a.others) {
			if last.replyAccess != 0 && last.replyTime.Before(a.outstanding[0].sendTime) {
				return text + fmt.Sprintf(" The last request that it had answered was %s's %s.", a.getActorName(last, a.sent), last.formatSent())
			}
		}
	case len(a.outstanding) == 0 && a.waited.getDuration() >= minDuration && !a.waited.isIdle &&
		!slices.ContainsFunc(a.others, func(other *request) bool {
			return other.sendTime.After(a.waited.start) && other.sendTime.Before(a.waited.end)
		}):
		return text + " No other recorded request reached the service meanwhile."
	}
	return text
}
