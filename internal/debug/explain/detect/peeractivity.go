package detect

import (
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// peerActivity is what the other connections of a peer did around a wait.
type peerActivity struct {
	*Detector
	waited *graph.Wait
	// sent is the waiter's request, or an empty one.
	sent *graph.Request
	// isRefusal means that the wait ended with a refusal of sent.
	isRefusal bool
	// others are in order of effect. outstanding had no reply in the middle of the wait.
	others, outstanding []*graph.Request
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
	if !other.IsOutstandingAt(a.waited.GetMiddle()) || other.WaitsForMessage() || other.IsSessionEnd() {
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
