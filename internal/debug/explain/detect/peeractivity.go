package detect

import (
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// peerActivity is what the other connections of a peer did around a wait.
type peerActivity struct {
	*Detector
	waited *graph.Wait
	// sent is the waiter's request, or an empty one.
	sent *graph.Request
	// isRefusal means that the wait ended with a refusal of sent.
	isRefusal bool
	// others are in order of effect. answered were sent and answered during the wait, and outstanding had no reply in its middle.
	others, answered, outstanding []*graph.Request
}

func (d *Detector) newPeerActivity(waited *graph.Wait) *peerActivity {
	sent := waited.Request
	if sent == nil {
		peer := waited.Awaited.Peer.String()
		sent = &graph.Request{ID: traffic.RequestID{Process: waited.Process}, Thread: waited.Thread, SendTime: waited.Start,
			Address: peer, Channel: peer, IsOpaque: true}
	}
	activity := &peerActivity{Detector: d, waited: waited, sent: sent, isRefusal: sent.IsRefused() && waited.Block == nil}
	d.HolderScanCount += len(d.Requests)
	for _, other := range d.Requests {
		if !activity.isOtherConnection(other) {
			continue
		}
		activity.others = append(activity.others, other)
		if activity.isOutstanding(other) {
			activity.outstanding = append(activity.outstanding, other)
		} else if other.SendTime.After(waited.Start) && other.ReplyAccess != 0 && other.ReplyTime.Before(waited.End) &&
			!other.IsSessionSetup() {
			activity.answered = append(activity.answered, other)
		}
	}
	slices.SortStableFunc(activity.outstanding, func(first, second *graph.Request) int { return first.SendTime.Compare(second.SendTime) })
	return activity
}

// isOtherConnection reports whether other went to the peer of the wait, and is no part of that wait.
func (a *peerActivity) isOtherConnection(other *graph.Request) bool {
	sent := a.sent
	isSamePeer := other.ChannelID == sent.ChannelID ||
		sent.ChannelID == 0 && other.Address == sent.Address && a.isSamePeer(other.ID.Process, a.waited.Process, a.waited.Awaited.Peer)
	if !isSamePeer || other == sent || other.IsNotification || a.isRetryOf(sent, other) || a.isRetryOf(other, sent) {
		return false
	}
	return sent.IsFile || a.GetRelation(other, sent) != graph.SameConnection
}

// isOutstanding reports whether other awaited its reply in the middle of the wait.
// A request that its client abandoned may still be running, but one that needs no reply is not.
func (a *peerActivity) isOutstanding(other *graph.Request) bool {
	if !other.IsOutstandingAt(a.waited.GetMiddle()) || other.WaitsForMessage() {
		return false
	}
	if other.ReplyAccess == 0 {
		return a.FindReplyWait(other, true) != nil
	}
	return other.ReplyTime.Sub(other.SendTime) > min(a.waited.GetDuration()/4, graph.TimeTolerance)
}

// mayHaveWaitedForLock reports whether the request took time, or its peer says that it needed a lock.
func (a *peerActivity) mayHaveWaitedForLock() bool {
	return !a.isRefusal || a.sent.IsRefusedForLock() || a.sent.GetEndTime().Sub(a.sent.SendTime) > 2*graph.TimeTolerance
}

// listBlockers returns the holds of other connections that decoded requests link to the wait.
func (a *peerActivity) listBlockers() []*blocker {
	blockers := append(a.listLockHolders(), a.listKeyHolders()...)
	if a.sent.IsFile || a.sent.WaitsForMessage() {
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
	if a.isRefusal && !a.sent.HasError(protocol.ErrorTerminated, protocol.ErrorCanceled, protocol.ErrorUnavailable) {
		return nil
	}
	for _, last := range slices.Backward(a.others) {
		isCancellation := last.Action.HasAny(protocol.ActionCancel) && last.SendTime.After(a.waited.Start)
		switch {
		case last.SendTime.After(a.waited.End) || last.IsFailed() || last.IsSessionSetup():
		case (last.Action.HasAny(protocol.ActionTerminate) || isCancellation) && !a.IsSameActor(last, a.sent):
			kind := finding.Timeout
			if a.isRefusal {
				kind = finding.KindError
			}
			return []*blocker{newRequestBlocker(last, kind, strengthCircumstantial, "precedes it", "had sent %s", last.Text.Sent)}
		case last.ReplyAccess != 0 && last.ReplyTime.Before(a.waited.End):
			return nil
		}
	}
	return nil
}

// listQuotaUsers returns the scripts that made more than their share of the requests before a rate limit refused one.
func (a *peerActivity) listQuotaUsers() (blockers []*blocker) {
	const window, minRequestCount = time.Minute, 3
	if !a.sent.HasError(protocol.ErrorRateLimit) {
		return nil
	}
	accepted := slices.DeleteFunc(slices.Clone(a.Requests), func(other *graph.Request) bool {
		age := a.sent.SendTime.Sub(other.SendTime)
		return other.ChannelID != a.sent.ChannelID || other.IsNotification || age <= 0 || age >= window || other.IsFailed()
	})
	groups := groupByScript(a.Reader, accepted, func(other *graph.Request) int { return other.ID.Process })
	for _, group := range groups {
		last := group[len(group)-1]
		if len(group) >= minRequestCount && len(group)*(len(groups)+1) > len(accepted) && slices.Contains(a.others, last) {
			blockers = append(blockers, newRequestBlocker(last, finding.LockWait, strengthCircumstantial, "precedes it",
				"had made %d of the %d accepted requests that were found in the minute before", len(group), len(accepted)))
		}
	}
	return blockers
}

// groupByScript returns the elements of each script, in their order and with the largest group first.
func groupByScript[T any](e *graph.Reader, elements []T, getProcess func(T) int) (groups [][]T) {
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
	if !a.sent.HasError(protocol.ErrorConnectionLimit) {
		return nil
	}
	groups := a.groupOpenConnections()
	for _, handles := range groups {
		if 2*len(handles) >= len(groups[0]) {
			found := a.newHandleBlocker(handles[0], finding.LockWait, strengthCircumstantial, "opens a connection", "held %s to %s for %s",
				display.FormatCount(len(handles), "connection", "connections"), display.Escape(a.sent.Channel),
				a.DescribeDuration(handles[0].Start, handles[0].End))
			found.isCapacity, blockers = true, append(blockers, found)
		}
	}
	return blockers
}

// findOwnSocket returns the socket of the wait, or nil.
func (a *peerActivity) findOwnSocket() *inspect.Handle {
	if a.waited.Awaited != nil {
		return a.waited.Awaited.Handle
	}
	return a.FindSocket(a.sent)
}

// groupOpenConnections returns, by script, the other connections to the peer that were open in the middle of the wait.
func (a *peerActivity) groupOpenConnections() [][]*inspect.Handle {
	own, middle := a.findOwnSocket(), a.waited.GetMiddle()
	if own == nil || own.Description.IsDatagram() {
		return nil
	}
	clients := a.ListClients(func(component *causal.Component) bool { return slices.Contains(component.Addresses, a.sent.Address) })
	for _, other := range a.others {
		clients = append(clients, other.ID.Process)
	}
	slices.Sort(clients)
	clients = slices.DeleteFunc(slices.Compact(clients), func(index int) bool {
		return !a.IsRunningAt(index, middle) || !a.isSamePeer(index, own.Process, own.Peer)
	})
	handles := a.ListHandles(clients, func(handle *inspect.Handle) bool {
		isOpen := handle.IsOpenAt(middle) && (handle.Disconnect.IsZero() || handle.Disconnect.After(middle))
		return handle != own && handle.Peer == own.Peer && int(handle.Description.ID.Process) == handle.Process && isOpen
	})
	return groupByScript(a.Reader, handles, func(handle *inspect.Handle) int { return handle.Process })
}
