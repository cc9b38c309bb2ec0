// Package infer orders the requests that scripts made to hidden components.
//
// The rules see only Operations, compact records that say what a request observed and
// installed on one key and when it was in flight. They never see a wire format.
//
//   - Orderer.OrderKey handles the decoded operations of one key, and OrderComponent those of a component
//     whose requests span keys. Each divides them into regions, one for each footprint, finds the writes
//     that could have produced each observed value, searches for one linearization of all regions
//     that respects values and times, and grades each edge of that linearization by whether any
//     other order was possible. Revisions replace the values where a region has them.
//   - Survey finds what the grades assume: which addresses are one server, and which serve stale reads.
//   - Orderer.OrderToken links requests that share a token.
//   - Orderer.OrderOpaque orders the undecoded requests of one component by time.
//   - Orderer.OrderTransfers keeps the messages of brokers, and requests that timed out, in their recorded order.
//
// rivals.go lists the possible sources of a value, and Orderer.gradeEdge sets each edge's confidence and assumptions.
//
// docs/inference.md states the rules and their assumptions.
package infer

import (
	"math"
	"math/bits"

	"reprise/internal/analysis/protocol"
)

// Node identifies the effect of one operation.
type Node struct {
	Process uint32
	// Access is traffic.Request.GetAccess, and Request is the number of its RequestID.
	Access, Request uint32
	// Effect counts the effects of the process from 1. It is 0 for a notification, which
	// takes effect at the Exit of Access, and for the ends of an edge between accesses.
	Effect uint32
}

// Edge says that From took effect before To.
type Edge struct {
	From, To Node
	// Label is the hash of the edge's channel and key; see Operation.GetLabel.
	// ChannelID is the argument of that, if the edge has a key.
	Label, ChannelID uint64
	Detail           uint64
	Basis            Basis
	IsNearGap        bool
	Rule             Rule
	Confidence       Confidence
	Assumptions      Assumptions
	// IsTimeOrdered means that the recorded times put From first. In a cycle, such an edge outlasts every likely one that rests on values.
	IsTimeOrdered bool
	// IsToCheck means that the target is an input, such as a stat, or the end of a stop. That has no number, so To names the access that follows it.
	IsToCheck bool
}

// HoldsEntry reports whether an edge between two accesses ends at the Entry of its target, rather than at the Exit.
func (e *Edge) HoldsEntry() bool { return e.IsToCheck || e.Rule.HoldsEntry() }

// NoEnd is the End of a request that has no reply: it may take effect at any later time.
const NoEnd = math.MaxInt64 / 2

// Operation is one step of a request. It has no pointers, so that it can be spilled.
type Operation struct {
	// Key hashes the footprint without its field. Field hashes the field, or is 0 for the whole key.
	Key, Field uint64
	// Observed is the state that the operation found, and Installed the one that a mutation left.
	// For the kinds that carry an element or message, both hold that. For a wide SQL read, see SetQueryResult.
	Observed, Installed Digest
	// Start and End bound the effect, on the common clock.
	Start, End int64
	// operand is a number whose meaning is an operandKind.
	operand int64
	Node
	// Address is an index into Context.Addresses.
	Address uint32
	// Connection is nonzero if the component applies the requests of the connection in order.
	Connection uint32
	ClockError uint32
	attributes
	Host, Thread uint16
	Kind         protocol.Kind
	// shareOffset moves the estimated effect from defaultShare.
	shareOffset int8
	// appendedSize is the size of what a KindAppend added, modulo 2¹⁶. For a read it holds protocol.Operation.Age in seconds.
	appendedSize uint16
}

// fieldTypeMask selects the bits of a decoded Operation.Field that hold its protocol.FieldType.
const fieldTypeMask = 0b110

const goldenRatio = 0x9e3779b97f4a7c15

// CombineHashes returns the hash of a pair.
func CombineHashes(first, second uint64) uint64 {
	return bits.RotateLeft64(first*goldenRatio, 29) ^ second
}

// GetLabel returns the hash that names the operation's channel and footprint.
func (o *Operation) GetLabel(channelID uint64) uint64 { return o.Key + o.Field + channelID }

// IsOpaque reports whether the operation is an undecoded request.
func (o *Operation) IsOpaque() bool { return o.hasFlag(flagOpaque) }

// IsMutation reports whether the operation changes its key.
func (o *Operation) IsMutation() bool { return o.Kind.IsMutation() }

// IsWaiting reports whether the operation is a blocking pop or lock, which takes effect just before its reply.
func (o *Operation) IsWaiting() bool {
	return o.hasFlag(flagWaits) && (o.Kind == protocol.KindPop || o.Kind == protocol.KindLock)
}

func (o *Operation) isSubscription() bool {
	return o.Kind == protocol.KindSubscribe || o.Kind == protocol.KindUnsubscribe
}

// changesValue reports whether the operation may replace a value that reads observe.
func (o *Operation) changesValue() bool { return o.IsMutation() && !o.isSubscription() }

// sendsValue reports whether the script supplied Installed. The component computes the result of a counter or a pop.
func (o *Operation) sendsValue() bool {
	return o.IsMutation() && o.Kind != protocol.KindPop && o.Kind != protocol.KindCounter
}

// getState returns the state of the key just after the operation.
func (o *Operation) getState() Digest {
	switch {
	case !o.IsMutation():
		return o.Observed
	case o.hasFlag(flagUncertain):
		return digestUnknown
	default:
		return o.Installed
	}
}

// mayBeAbsent reports whether state, which the operation observed or installed, can be that of an absent key.
func (o *Operation) mayBeAbsent(state Digest) bool {
	return state == digestAbsent || state == digestZero && o.hasFinding(findingZeroIsAbsent)
}

func isSameRequest(first, second *Operation) bool {
	return first.Process == second.Process && first.Request == second.Request
}

func isSameActor(first, second *Operation) bool {
	return first.Process == second.Process && first.Thread == second.Thread
}

// isBefore reports whether first certainly took effect before second, from the order of
// their connection or from times that differ by more than the clock error.
func isBefore(first, second *Operation) bool {
	if first.Process == second.Process && (first.Request == second.Request ||
		first.Connection != 0 && first.Connection == second.Connection) {
		return first.Effect < second.Effect
	}
	return isEarlier(first, first.End, second, second.Start)
}

// IsSentBeforeReply reports whether the operation certainly started before other ended.
func (o *Operation) IsSentBeforeReply(other *Operation) bool {
	return isEarlier(o, o.Start, other, other.End)
}

// isEarlier compares a time of first with a time of second.
func isEarlier(first *Operation, firstTime int64, second *Operation, secondTime int64) bool {
	if firstTime >= secondTime {
		return false
	}
	return first.Host == second.Host || isMeasured(first, second) && secondTime-firstTime > int64(first.ClockError)+int64(second.ClockError)
}

func isMeasured(first, second *Operation) bool {
	return first.Host == second.Host || first.ClockError != UnknownError && second.ClockError != UnknownError
}
