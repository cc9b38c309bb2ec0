package infer

import (
	"cmp"
	"slices"
	"time"
)

// The other rules take a request to be one effect between a send and its reply. A broker does not fit that: a publish has
// no reply, a subscription has many, and the two may use different ports. Nor does a request that timed out because the server
// was busy. This file keeps such sends and receives in their recorded order in time, whatever their content. So no message is
// received before it was sent, and no subscription precedes a message that it missed.

// MinBusyDuration is the round trip from which a decoded request may have made another time out.
const MinBusyDuration = int64(50 * time.Millisecond)

// Transfer is one send or receive. It has no pointers, so that it can be spilled.
type Transfer struct {
	// Group is equal for the transfers that may reach one server.
	Group uint64
	// Time is that of the Entry of a send, or of the Exit of a receive.
	Time int64
	// WaitDuration is, for an undecoded receive, the time since the start of its request or since the previous receive.
	// For an undecoded send that is answered, it is the time until the end of the reply.
	WaitDuration int64
	// Node has no Effect.
	Node
	Address, ClockError uint32
	Host                uint16
	IsSend              bool
	// IsCommand is Operation.IsCommand. What follows any other send may be a pushed message instead of its reply.
	IsCommand bool
	// IsAsynchronous marks a send that no reply follows, and a later message in either direction.
	IsAsynchronous bool
}

// MayHaveEdges reports whether the transfer makes its group worth passing to OrderTransfers.
func (t *Transfer) MayHaveEdges() bool {
	return t.IsAsynchronous || !t.IsSend && (t.WaitDuration >= minWaitDuration || t.WaitDuration > 0 && !t.IsCommand)
}

// mayAwait reports whether a send may have caused the transfer, and no rule for requests implies their order.
func (t *Transfer) mayAwait(send *Transfer) bool {
	switch {
	case t.IsAsynchronous:
		return true
	case t.IsCommand: // one that took long may have blocked until another arrived
		return send.Address == t.Address && send.Time > t.Time-t.WaitDuration/2
	default: // OrderOpaque links the requests to one address that do not overlap
		return send.Address != t.Address || send.Time+send.WaitDuration > t.Time-t.WaitDuration
	}
}

// ConvertTime converts a transfer whose time is that of NewLocalClock.
func (t *Transfer) ConvertTime(clock *ClockCursor) {
	t.Time, t.ClockError = clock.ConvertTime(t.Time)
	t.Host = clock.Host
}

// maxUnchainedCount is the number of concurrent sends from which an undecoded send counts as asynchronous. One edge
// from it then implies those from all earlier sends, so a receive needs few edges however many scripts there are.
const maxUnchainedCount = 4

// transferSweep holds the sends before the current transfer of a group.
type transferSweep struct {
	*Orderer
	// lastAsynchronous follows every earlier send, so one edge from it implies theirs. later has the other sends since.
	lastAsynchronous *Transfer
	later            []*Transfer
	reached          reachCache
}

// OrderTransfers takes the transfers of one Group, and reorders them. A send precedes a later transfer if either is asynchronous.
func (o *Orderer) OrderTransfers(transfers []Transfer) {
	if !slices.ContainsFunc(transfers, func(transfer Transfer) bool { return !transfer.IsSend }) {
		return // nothing comes back from a sink, such as a log
	}
	slices.SortFunc(transfers, func(first, second Transfer) int {
		return cmp.Or(cmp.Compare(first.Time, second.Time), cmp.Compare(first.Process, second.Process),
			cmp.Compare(first.Access, second.Access), cmp.Compare(first.Request, second.Request))
	})
	sweep := transferSweep{Orderer: o, reached: newReachCache(len(transfers))}
	for index := range transfers {
		sweep.addTransfer(&transfers[index])
	}
}

func (s *transferSweep) addTransfer(current *Transfer) {
	if current.IsSend && !current.IsCommand && current.WaitDuration > 0 && s.countConcurrentSends(current) >= maxUnchainedCount {
		current.IsAsynchronous = true
	}
	if current.MayHaveEdges() {
		s.linkLaterSends(current)
	}
	if s.lastAsynchronous != nil {
		s.addTransferEdge(s.lastAsynchronous, current)
	}
	switch {
	case !current.IsSend:
	case current.IsAsynchronous:
		s.lastAsynchronous, s.later = current, s.later[:0]
	default:
		s.later = slices.DeleteFunc(s.later, func(send *Transfer) bool {
			return send.Process == current.Process && send.Address == current.Address
		})
		s.later = append(s.later[max(len(s.later)-maxScanCount, 0):], current)
	}
}

// countConcurrentSends counts the earlier sends that the reply to send will have to follow.
func (s *transferSweep) countConcurrentSends(send *Transfer) (count int) {
	reply := Transfer{Time: send.Time, Address: send.Address}
	for _, earlier := range s.later {
		if reply.mayAwait(earlier) {
			count++
		}
	}
	return count
}

// linkLaterSends adds edges from the latest sends that current may have awaited, of at most maxTimingEdgeCount processes.
func (s *transferSweep) linkLaterSends(current *Transfer) {
	selectedCount := 0
	for position := len(s.later) - 1; position >= 0 && selectedCount < maxTimingEdgeCount; position-- {
		if send := s.later[position]; current.mayAwait(send) {
			s.addTransferEdge(send, current)
			selectedCount++
		}
	}
}

func (s *transferSweep) addTransferEdge(from, to *Transfer) {
	if from.Process == to.Process {
		return
	}
	isNew := s.reached.addEdge(newActorName(from.Process, 0), from.Time, newActorName(to.Process, 0))
	if !isNew {
		return
	}
	edge := Edge{
		From: from.Node, To: to.Node, Label: s.context.Addresses[to.Address].ChannelID,
		Rule: RuleSendDelivery, Confidence: Guess, Basis: BasisSentEarlier,
	}
	if to.IsSend {
		edge.Rule = RuleSendOrder
	}
	edge.gradeDelay(to.Time-from.Time, from.Host == to.Host, from.ClockError, to.ClockError)
	*s.appendEdge() = edge
}

// gradeDelay says how well the clocks show the order of two events that are delay nanoseconds apart.
func (e *Edge) gradeDelay(delay int64, isSameHost bool, fromError, toError uint32) {
	switch {
	case !isSameHost && max(fromError, toError) == UnknownError:
		e.Basis = BasisWallClock
	case !isSameHost && delay <= int64(fromError)+int64(toError):
		e.Basis, e.Detail = BasisEstimate, uint64(delay)
	default:
		e.IsTimeOrdered = true
	}
}
