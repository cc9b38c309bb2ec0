package explain

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"reprise/internal/analysis/protocol"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
)

// These blockers changed how a peer treats everyone: they kept it busy, used up its quota or restarted it.

// listOutstandingRequests returns the earlier requests that the peer had not answered, first one first. One kept it
// busy if the peer answered nothing newer, and otherwise matters only if it names what the waiter needs.
func (a *peerActivity) listOutstandingRequests() (blockers []*blocker) {
	isFull := getCapacityPattern().MatchString(a.reply) || getOccupiedPattern().MatchString(a.reply) && (!a.isTimed() || !a.isConcurrentPeer()) ||
		a.sent.isBareConflict() && !slices.ContainsFunc(a.others, func(other *request) bool { return other.hasMutation() && other.getEndTime().Before(a.sent.sendTime) })
	isDraining := slices.ContainsFunc(a.others, func(other *request) bool {
		return other.sendTime.Before(a.waited.start) && other.replyTime.After(a.waited.start) && other.replyTime.Before(a.waited.end.Add(-timeTolerance))
	})
	isOvertaken := func(other *request) bool {
		return slices.ContainsFunc(a.others, func(later *request) bool {
			return later.sendTime.Sub(other.sendTime) > timeTolerance && later.replyAccess != 0 && later.replyTime.Before(a.waited.getMiddle()) && later.isServed()
		})
	}
	earlier := slices.DeleteFunc(slices.Clone(a.outstanding), func(other *request) bool { return other.sendTime.After(a.sent.sendTime) || !a.isTimed() && !isFull })
	// A pool of workers is full only since the last of the requests came.
	isSaturated := len(earlier) > 0 && len(a.answered) == 0 && !isOvertaken(earlier[len(earlier)-1]) && !a.isConcurrentPeer()
	hasSpareCapacity := (isSaturated || isFull) && len(earlier) > 0 && a.hasServedBeside(earlier)
	// A status such as 503 is also that of a backend which is down.
	reason := getUnavailableStatusPattern().ReplaceAllString(a.reply, "")
	isFull = isFull && (!hasSpareCapacity || reason == a.reply || getCapacityPattern().MatchString(reason) || getOccupiedPattern().MatchString(reason))
	for _, other := range earlier {
		duration := "had no reply"
		if other.replyAccess != 0 {
			duration = "took " + a.describeDuration(other.sendTime, other.replyTime)
		}
		found := newRequestBlocker(other, Timeout, strengthOpen, "keeps the service busy", "kept the service busy: its request %s came first and %s", other.formatSent(), duration)
		found.end, found.isOutstanding, found.isPossibility = other.replyTime, true, true
		isRowConflict := a.isConcurrentPeer() && !a.sent.isPlainRead() && !other.isPlainRead() && a.sharesRows(other)
		isLocking := isRowConflict || other.isBlocking || getClaimPattern().MatchString(a.getActionText(other)) || getTableLockPattern().MatchString(other.summary) || getTableLockPattern().MatchString(a.sent.summary)
		switch {
		case !isDraining && !isFull && a.isVictim(other), !a.isTimed() && a.hasAcceptedChangeAfter(other):
			continue
		case isFull && (other.isFailed() || a.sent.isBareConflict() && !other.hasMutation()):
		case isFull:
			found.kind, found.strength = LockWait, strengthCircumstantial
		case isRowConflict, a.sharesOperand(other) && (!other.isPlainRead() || !a.sent.isPlainRead() || isLocking) && (isLocking || len(a.answered) > 0):
			found.strength, found.isPossibility, found.notes[other] = strengthRelated, false, "comes first"
			found.text = fmt.Sprintf("was ahead of it on the same resource: its request %s came first and %s", other.formatSent(), duration)
			if isLocking {
				found.kind = LockWait
			}
		case isSaturated && !hasSpareCapacity:
			found.strength = strengthCircumstantial
		default:
			found.isPossibility, found.text = false, fmt.Sprintf("had sent %s, which %s", other.formatSent(), duration)
		}
		blockers = append(blockers, found)
	}
	return blockers
}

var getUnavailableStatusPattern = compileLazily(`\b50[23]\b`)

// hasServedBeside reports whether the peer at any time served a request while as many of the shapes of busy were outstanding as busy has elements.
func (a *peerActivity) hasServedBeside(busy []*request) bool {
	shapes := map[string]bool{}
	for _, other := range busy {
		shapes[other.getShape()] = true
	}
	var slow []*request
	for _, other := range a.others {
		if other.getEndTime().Sub(other.sendTime) > inspect.MaxLoopWork && shapes[other.getShape()] {
			slow = appendBounded(slow, other, maxObservationCount)
		}
	}
	return slices.ContainsFunc(a.requests, func(served *request) bool {
		if served.channelID != busy[0].channelID || served.replyAccess == 0 || served.isNotification || served == a.sent {
			return false
		}
		count := 0
		for _, other := range slow {
			if served.sendTime.Sub(other.sendTime) > timeTolerance && other.replyTime.Sub(served.replyTime) > inspect.MaxLoopWork {
				count++
			}
		}
		// The requests that are like the waiter's may have a limit of their own.
		return count >= len(busy) && served.isServed() && (!shapes[a.sent.getShape()] || shapes[served.getShape()])
	})
}

// hasAcceptedChangeAfter reports whether abandoned never got a reply, and the peer accepted a change between the end of its session and the wait.
func (a *peerActivity) hasAcceptedChangeAfter(abandoned *request) bool {
	if abandoned.replyAccess != 0 {
		return false
	}
	end := a.getSessionEnd(abandoned)
	return slices.ContainsFunc(a.others, func(later *request) bool {
		return later.sendTime.After(end) && later.replyAccess != 0 && later.replyTime.Before(a.waited.start) && later.hasMutation() && !later.isRefused()
	})
}

// isBareConflict reports whether the reply is a 409 whose body the client did not read.
func (r *request) isBareConflict() bool { return strings.TrimSpace(r.formatReply()) == "-> 409" }

// isVictim reports whether an outstanding request is no heavier than the waiter's: the two are alike and it never got
// a reply, or the peer answered one like it quickly at another time.
func (a *peerActivity) isVictim(other *request) bool {
	return other.replyAccess == 0 && other.getShape() == a.sent.getShape() || a.isUsuallyFast(other)
}

// getShape returns what requests of equal cost have in common: the verb of a command on single keys, and otherwise the text without its numbers.
func (r *request) getShape() string {
	isSimple := func(own *operation) bool {
		return !own.isGuessed && !own.IsWide() && !own.IsUncertain && len(own.Namespace) == 0
	}
	if len(r.operations) > 0 && !slices.ContainsFunc(r.operations, func(own *operation) bool { return !isSimple(own) }) && !bytes.Contains(r.sent, []byte(" HTTP/1.")) && !r.isOpaque {
		verb, _, _ := strings.Cut(r.summary, " ")
		return verb
	}
	return removeDigits(r.formatSent())
}

func removeDigits(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsDigit(character) {
			return -1
		}
		return character
	}, text)
}

// isUsuallyFast reports whether the peer answered a request of the same shape quickly at another time.
func (a *peerActivity) isUsuallyFast(subject *request) bool {
	if a.fastShapes == nil {
		a.fastShapes = map[string]bool{}
		for _, other := range a.requests {
			if other.channelID == a.sent.channelID && other.replyAccess != 0 && other.replyTime.Sub(other.sendTime) < a.waited.getDuration()/8 && other.isServed() {
				a.fastShapes[other.getShape()] = true
			}
		}
	}
	return a.fastShapes[subject.getShape()]
}

// isConcurrentPeer reports whether the peer is a SQL server, which runs each session by itself.
func (a *peerActivity) isConcurrentPeer() bool {
	return slices.ContainsFunc(a.Index.ListComponents(), func(component causal.Component) bool {
		name := component.Statistics.Protocol
		return component.ChannelID == a.sent.channelID && (name == "postgres" || name == "mysql")
	})
}

var getTerminationPattern = compileLazily(`(?i)terminat|killed|shut(ting )?down|restarting`)

var getDisruptionPattern = compileLazily(`(?i)\b(reload|reboot|restart|shutdown|halt|poweroff|failover|switchover|kill|pg_terminate_backend)\b`)

// listDisruptions returns the other actor whose restart or shutdown was the last request that the peer took before it fell silent.
func (a *peerActivity) listDisruptions() []*blocker {
	for _, last := range slices.Backward(a.others) {
		isDisruption := getDisruptionPattern().MatchString(a.getActionText(last)) && !last.isFailed() && !a.isSameActor(last, a.sent)
		switch {
		case last.sendTime.After(a.waited.end) || !a.isTimed() && !getTerminationPattern().MatchString(a.reply):
		case isDisruption && a.reply != "":
			return []*blocker{newRequestBlocker(last, KindError, strengthCircumstantial, "interrupts the service", "had just sent %s", last.formatSent())}
		case isDisruption:
			hasRecovered := slices.ContainsFunc(a.requests[last.position+1:], func(later *request) bool {
				return later.channelID == last.channelID && later.replyAccess != 0 && later.isServed()
			})
			return []*blocker{newRequestBlocker(last, Timeout, strengthCircumstantial, "interrupts the service", "had sent %s, and the service served nobody from then %s",
				last.formatSent(), map[bool]string{false: "on", true: "until the end of the wait"}[hasRecovered])}
		case last.replyAccess != 0 && last.replyTime.Before(a.waited.end) && last.isServed():
			return nil
		}
	}
	return nil
}

// listPromptChanges returns the actor that had set a word of the line at which the output stopped, such as the host name in a prompt.
func (a *peerActivity) listPromptChanges() []*blocker {
	const minTokenSize = 3
	if a.waited.awaited == nil || !a.sent.isOpaque && a.sent.replyAccess != 0 && a.sent.outcome != protocol.OutcomeUnknown {
		return nil
	}
	output := a.waited.awaited.LastPayload
	if a.sent.isEncrypted {
		output = a.sent.received
	}
	words := listTokens(cutLastLine(output))
	for _, change := range slices.Backward(a.others) {
		if write := getMainOperation(change); write.isWrite() && change.sendTime.Before(a.waited.end) && len(write.Value.Bytes) >= minTokenSize &&
			slices.Contains(words, string(write.Value.Bytes)) && !a.isSameActor(change, a.sent) && !containsWord(a.sent.formatSent(), string(write.Value.Bytes)) {
			return []*blocker{newRequestBlocker(change, Timeout, strengthCircumstantial, "changes the prompt", "had changed that line, with %s", change.formatSent())}
		}
	}
	return nil
}

// listHeavyClients returns the script that made most of the requests before a rate limit refused one.
func (a *peerActivity) listHeavyClients() (blockers []*blocker) {
	const window, minRequestCount = time.Minute, 3
	if !getRateLimitPattern().MatchString(a.reply) {
		return nil
	}
	byScript, totalCount := map[int][]*request{}, 0
	for _, other := range a.requests {
		if age := a.sent.sendTime.Sub(other.sendTime); other.channelID == a.sent.channelID && !other.isNotification && age > 0 && age < window && !other.isFailed() {
			byScript[a.GetScriptIndex(other.id.Process)] = append(byScript[a.GetScriptIndex(other.id.Process)], other)
			totalCount++
		}
	}
	for _, script := range slices.SortedFunc(maps.Keys(byScript), func(first, second int) int {
		return cmp.Or(len(byScript[second])-len(byScript[first]), first-second)
	}) {
		if made := byScript[script]; len(made) >= minRequestCount && len(made)*(len(byScript)+1) > totalCount && slices.Contains(a.others, made[len(made)-1]) {
			found := newRequestBlocker(made[len(made)-1], LockWait, strengthCircumstantial, "uses up the rate limit",
				"used up the rate limit: it had made %d of the %d accepted requests, in the %s before", len(made), totalCount, a.describeDuration(made[0].sendTime, a.sent.sendTime))
			found.isPossibility, blockers = true, append(blockers, found)
		}
	}
	return blockers
}

var getRateLimitPattern = compileLazily(`(?i)\b429\b|rate.limit|too many requests|throttl|quota`)
