package explain

import (
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// peerActivity is what the other connections of a peer did around a wait.
type peerActivity struct {
	*conflictGraph
	waited *wait
	// sent is the waiter's request, or an empty one.
	sent *request
	// isRefusal means that the wait ended with a refusal of sent.
	isRefusal bool
	// others are in order of effect. answered were sent and answered during the wait, and outstanding had no reply in its middle.
	others, answered, outstanding []*request
}

func (g *conflictGraph) newPeerActivity(waited *wait) *peerActivity {
	sent := waited.request
	if sent == nil {
		peer := waited.awaited.Peer.String()
		sent = &request{id: traffic.RequestID{Process: waited.process}, thread: waited.thread, sendTime: waited.start,
			address: peer, channel: peer, isOpaque: true}
	}
	activity := &peerActivity{conflictGraph: g, waited: waited, sent: sent, isRefusal: sent.isRefused() && waited.block == nil}
	g.holderScanCount += len(g.requests)
	for _, other := range g.requests {
		if !activity.isOtherConnection(other) {
			continue
		}
		activity.others = append(activity.others, other)
		if activity.isOutstanding(other) {
			activity.outstanding = append(activity.outstanding, other)
		} else if other.sendTime.After(waited.start) && other.replyAccess != 0 && other.replyTime.Before(waited.end) && !other.isSessionSetup() {
			activity.answered = append(activity.answered, other)
		}
	}
	slices.SortStableFunc(activity.outstanding, func(first, second *request) int { return first.sendTime.Compare(second.sendTime) })
	return activity
}

// isOtherConnection reports whether other went to the peer of the wait, and is no part of that wait.
func (a *peerActivity) isOtherConnection(other *request) bool {
	sent := a.sent
	isSamePeer := other.channelID == sent.channelID ||
		sent.channelID == 0 && other.address == sent.address && a.isSamePeer(other.id.Process, a.waited.process, a.waited.awaited.Peer)
	if !isSamePeer || other == sent || other.isNotification || a.isRetryOf(sent, other) || a.isRetryOf(other, sent) {
		return false
	}
	return sent.isFile || a.getRelation(other, sent) != sameConnection
}

// isOutstanding reports whether other awaited its reply in the middle of the wait.
// A request that its client abandoned may still be running, but one that needs no reply is not.
func (a *peerActivity) isOutstanding(other *request) bool {
	if !other.isOutstandingAt(a.waited.getMiddle()) || other.waitsForMessage() {
		return false
	}
	if other.replyAccess == 0 {
		return a.findReplyWait(other, true) != nil
	}
	return other.replyTime.Sub(other.sendTime) > min(a.waited.getDuration()/4, timeTolerance)
}

// mayHaveWaitedForLock reports whether the request took time, or its peer says that it needed a lock.
func (a *peerActivity) mayHaveWaitedForLock() bool {
	return !a.isRefusal || a.sent.isRefusedForLock() || a.sent.getEndTime().Sub(a.sent.sendTime) > 2*timeTolerance
}

// listBlockers returns the holds of other connections that decoded requests link to the wait.
func (a *peerActivity) listBlockers() []*blocker {
	blockers := append(a.listLockHolders(), a.listKeyHolders()...)
	if a.sent.isFile || a.sent.waitsForMessage() {
		return blockers
	}
	if a.mayHaveWaitedForLock() {
		blockers = slices.Concat(blockers, a.listConflictingTransactions(), a.listSessionLocks(), a.listConflictingStatements())
	}
	if len(blockers) > 0 {
		return blockers
	}
	return slices.Concat(a.listTerminations(), a.listQuotaUsers(), a.listConnectionUsers())
}

// listTerminations returns the last request by which another actor asked the peer to end a statement, a session or itself,
// unless the peer answered a later one before the end of the wait.
func (a *peerActivity) listTerminations() []*blocker {
	if a.isRefusal && !a.sent.hasError(protocol.ErrorTerminated, protocol.ErrorCanceled, protocol.ErrorUnavailable) {
		return nil
	}
	for _, last := range slices.Backward(a.others) {
		isCancellation := last.action.HasAny(protocol.ActionCancel) && last.sendTime.After(a.waited.start)
		switch {
		case last.sendTime.After(a.waited.end) || last.isFailed() || last.isSessionSetup():
		case (last.action.HasAny(protocol.ActionTerminate) || isCancellation) && !a.isSameActor(last, a.sent):
			kind := Timeout
			if a.isRefusal {
				kind = KindError
			}
			return []*blocker{newRequestBlocker(last, kind, strengthCircumstantial, "precedes it", "had sent %s", last.text.Sent)}
		case last.replyAccess != 0 && last.replyTime.Before(a.waited.end):
			return nil
		}
	}
	return nil
}

// listQuotaUsers returns the scripts that made more than their share of the requests before a rate limit refused one.
func (a *peerActivity) listQuotaUsers() (blockers []*blocker) {
	const window, minRequestCount = time.Minute, 3
	if !a.sent.hasError(protocol.ErrorRateLimit) {
		return nil
	}
	accepted := slices.DeleteFunc(slices.Clone(a.requests), func(other *request) bool {
		age := a.sent.sendTime.Sub(other.sendTime)
		return other.channelID != a.sent.channelID || other.isNotification || age <= 0 || age >= window || other.isFailed()
	})
	groups := groupByScript(a.Explainer, accepted, func(other *request) int { return other.id.Process })
	for _, group := range groups {
		last := group[len(group)-1]
		if len(group) >= minRequestCount && len(group)*(len(groups)+1) > len(accepted) && slices.Contains(a.others, last) {
			blockers = append(blockers, newRequestBlocker(last, LockWait, strengthCircumstantial, "precedes it",
				"had made %d of the %d accepted requests that were found in the minute before", len(group), len(accepted)))
		}
	}
	return blockers
}

// groupByScript returns the elements of each script, in their order and with the largest group first.
func groupByScript[T any](e *Explainer, elements []T, getProcess func(T) int) (groups [][]T) {
	indexes := map[int]int{}
	for _, element := range elements {
		script := e.GetScriptIndex(getProcess(element))
		if _, isKnown := indexes[script]; !isKnown {
			indexes[script], groups = len(groups), append(groups, nil)
		}
		groups[indexes[script]] = append(groups[indexes[script]], element)
	}
	slices.SortStableFunc(groups, func(first, second []T) int { return len(second) - len(first) })
	return groups
}

// listConnectionUsers returns the scripts with most connections to a peer that says that it has too many.
func (a *peerActivity) listConnectionUsers() (blockers []*blocker) {
	if !a.sent.hasError(protocol.ErrorConnectionLimit) {
		return nil
	}
	groups := a.groupOpenConnections()
	for _, handles := range groups {
		if 2*len(handles) >= len(groups[0]) {
			found := a.newHandleBlocker(handles[0], LockWait, strengthCircumstantial, "opens a connection", "held %s to %s for %s",
				display.FormatCount(len(handles), "connection", "connections"), display.Escape(a.sent.channel),
				a.describeDuration(handles[0].Start, handles[0].End))
			found.isCapacity, blockers = true, append(blockers, found)
		}
	}
	return blockers
}

// findOwnSocket returns the socket of the wait, or nil.
func (a *peerActivity) findOwnSocket() *inspect.Handle {
	if a.waited.awaited != nil {
		return a.waited.awaited.Handle
	}
	return a.findSocket(a.sent)
}

// groupOpenConnections returns, by script, the other connections to the peer that were open in the middle of the wait.
func (a *peerActivity) groupOpenConnections() [][]*inspect.Handle {
	own, middle := a.findOwnSocket(), a.waited.getMiddle()
	if own == nil || own.Description.IsDatagram() {
		return nil
	}
	clients := a.listClients(func(component *causal.Component) bool { return slices.Contains(component.Addresses, a.sent.address) })
	for _, other := range a.others {
		clients = append(clients, other.id.Process)
	}
	slices.Sort(clients)
	clients = slices.DeleteFunc(slices.Compact(clients), func(index int) bool {
		return !a.isRunningAt(index, middle) || !a.isSamePeer(index, own.Process, own.Peer)
	})
	handles := a.listHandles(clients, func(handle *inspect.Handle) bool {
		isOpen := handle.IsOpenAt(middle) && (handle.Disconnect.IsZero() || handle.Disconnect.After(middle))
		return handle != own && handle.Peer == own.Peer && int(handle.Description.ID.Process) == handle.Process && isOpen
	})
	return groupByScript(a.Explainer, handles, func(handle *inspect.Handle) int { return handle.Process })
}
