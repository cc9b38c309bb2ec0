// Package infer orders the requests that scripts made to hidden components.
//
// The rules see only Operations, compact records that say what a request observed and
// installed on one key and when it was in flight. They never see a wire format.
//
//   - Orderer.OrderGroup handles the decoded operations of one key, or of a whole component if its
//     requests span keys. It divides them into regions, one for each footprint, finds the writes
//     that could have produced each observed value, searches for one linearization of all regions
//     that respects values and times, and grades each edge of that linearization by whether any
//     other order was possible. Revisions replace the values where a region has them.
//   - Survey finds what the grades assume: which addresses are one server, and which serve stale reads.
//   - Orderer.OrderToken links requests that share a token.
//   - Orderer.OrderOpaque orders the undecoded requests of one component by time.
//
// docs/inference.md states the rules and their assumptions.
package infer

import (
	"math"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"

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
	Label       uint64
	Detail      uint64
	Basis       Basis
	IsNearGap   bool
	Rule        Rule
	Confidence  Confidence
	Assumptions Assumptions
	// IsTimeOrdered means that the recorded times put From first. In a cycle, such an edge outlasts every likely one that rests on values.
	IsTimeOrdered bool
}

// Digest stands for the content of a key.
type Digest uint64

// Digests with the top bit set are hashes of content.
const (
	digestUnknown Digest = iota
	digestAbsent
	digestExists
	digestLengthBase // plus n: a queue of n > 0 elements

	contentBit Digest = 1 << 63
	// negationBit marks "any state but this content", which a failed comparison observes.
	negationBit Digest = 1 << 62
)

func digestContent(content []byte) Digest {
	return Digest(xxhash.Sum64(content))&^negationBit | contentBit
}

var digestZero = digestContent([]byte("0"))

func digestValue(value *protocol.Value) Digest {
	if value.State == protocol.StateKnown {
		return digestContent(value.Bytes)
	}
	return [...]Digest{digestUnknown, digestAbsent, digestExists}[value.State]
}

func (d Digest) isContent() bool { return d&(contentBit|negationBit) == contentBit }

// isDefinite reports whether d equals every digest that it matches and that is definite.
func (d Digest) isDefinite() bool {
	return d != digestUnknown && d != digestExists && d&negationBit == 0
}

// matchDigests reports whether two digests can describe the same state.
func matchDigests(first, second Digest) bool {
	switch {
	case first == second || first == digestUnknown || second == digestUnknown:
		return true
	case first == digestExists || second == digestExists:
		return first != digestAbsent && second != digestAbsent
	default:
		return (first|second)&negationBit != 0 && first^second != negationBit
	}
}

type flags uint32

const (
	flagBlocking      flags = 1 << iota // the request may have waited for another
	flagWaits                           // the operation is one that waits, so that it takes effect just before its reply
	flagUncertain                       // the mutation may not have applied
	flagExpires                         // the component may delete the key by itself
	flagMayBeStale                      // the read may come from a replica
	flagLength                          // Revision is a length
	flagStoreRevision                   // Revision is the component's latest when the operation took effect
	flagDecrement                       // a counter with a negative delta
	flagToken                           // the value is long enough to be followed to another component
	flagOpaque
	flagAssumed         // the mutation has no reply, and is only the most plausible source of a value
	flagWide            // the footprint may cover several keys
	flagDescendants     // the footprint does not overlap itself
	flagRelayed         // the request went to a feeder, and only seems to use this key
	flagListed          // the request returned the key as a result of a wide read
	flagIndirect        // the request may have caused the mutation through a trigger or a cascade
	flagRejected        // the read stands for a refused write
	flagWriteConflict   // the write was refused because of one that took effect after the time Revision
	flagAssumedLevel    // the isolation level is unknown, and Revision is the index of the read's other Placement
	flagAfterSnapshot   // the statement of a snapshot read, which precedes later writes but follows none
	flagContested       // another address, which may be the same server, or another session's commit may have installed the observed value
	flagRepeated        // a write that an earlier period has dropped may have installed the observed value
	flagZeroIsAbsent    // digestZero also stands for an absent key, as it does for a counter
	flagImmediate       // the operation may be visible to others as soon as it has started
	flagHasReply        // an opaque request received something, even if its End is unknown
	flagOnlyStrings     // protocol.Operation.ReadsOnlyStrings
	flagLogin           // protocol.Operation.IsLogin
	flagInserts         // protocol.Operation.InsertsRow
	flagSharedCommit    // protocol.Operation.IsSharedCommit
	flagWeakObservation // the observed value does not show that an overlapping write came first
	flagUncacheable     // protocol.Operation.IsUncacheable
	flagRecovered       // the mutation has no reply, and End is that of the first operation that observed its value
)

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
	Revision   int64
	Node
	// Address is an index into Context.Addresses.
	Address uint32
	// Connection is nonzero if the component applies the requests of the connection in order.
	Connection   uint32
	ClockError   uint32
	flags        flags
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

// hashFootprint leaves out the field. It does not depend on the address, so that the operations
// of two addresses meet if they turn out to be one server.
func hashFootprint(namespaceHash uint64, source *protocol.Operation) uint64 {
	if source.Extent == protocol.ExtentComponent {
		return goldenRatio
	}
	hash := CombineHashes(namespaceHash, xxhash.Sum64(source.Key))
	if source.KeyColumns != "" {
		hash = CombineHashes(hash, xxhash.Sum64String(source.KeyColumns))
	}
	if source.IsWide() {
		hash = CombineHashes(hash, xxhash.Sum64(source.KeyEnd)+uint64(source.Extent))
		for _, constraint := range source.Constraints {
			hash = CombineHashes(hash, xxhash.Sum64String(constraint.String()))
		}
	}
	return hash
}

// SetContent fills in what the decoder found. namespaceHash hashes source.Namespace.
func (o *Operation) SetContent(namespaceHash uint64, request *protocol.Request, source *protocol.Operation) {
	o.Key, o.Field, o.Kind, o.Revision, o.flags = hashFootprint(namespaceHash, source), 0, source.Kind, source.Revision, 0
	if len(source.Field) > 0 {
		o.Field = xxhash.Sum64(source.Field)&^fieldTypeMask | uint64(source.FieldType)<<1 | 1
	}
	o.Observed, o.Installed = digestValue(&source.Previous), digestValue(&source.Value)
	switch source.Kind {
	case protocol.KindRead, protocol.KindDeliver, protocol.KindPop:
		if source.Rejection == protocol.RejectionCondition && o.Installed == digestUnknown && o.Observed.isContent() {
			o.Installed = o.Observed | negationBit
		}
		o.Observed = o.Installed
		if source.StoreRevision != 0 && source.Kind == protocol.KindRead {
			o.Revision = source.StoreRevision
		} else if o.Revision == 0 && (o.Observed.isContent() || o.Observed == digestAbsent) {
			o.Revision = int64(len(source.Value.Bytes))
			o.flags |= flagLength
		}
	case protocol.KindExpire:
		o.Kind, o.Observed = protocol.KindRead, digestExists
		o.flags |= flagExpires
	case protocol.KindDelete, protocol.KindUnlock:
		o.Installed = digestAbsent
	case protocol.KindLock:
		o.Observed, o.Installed = digestAbsent, max(o.Installed, digestExists)
	case protocol.KindAppend:
		o.Installed, o.Revision, o.appendedSize = digestExists, source.Length, uint16(len(source.Value.Bytes))
		o.flags |= flagLength
	case protocol.KindPush:
		o.Revision = source.Length
		o.flags |= flagLength
	default:
	}
	o.setFlag(flagStoreRevision, source.StoreRevision != 0 && o.Revision != 0 && source.Kind != protocol.KindDeliver)
	o.setFlag(flagBlocking, request.IsBlocking)
	isLockOrPop := source.Kind == protocol.KindLock || source.Kind == protocol.KindPop || string(source.Namespace) == protocol.LockNamespace
	o.setFlag(flagWaits, request.IsBlocking && (isLockOrPop || len(request.Operations) == 1) || source.Rejection == protocol.RejectionSerialization || source.Rejection == protocol.RejectionDeadlock)
	o.setFlag(flagIndirect, source.IsIndirect)
	o.setFlag(flagRejected, source.Rejection != protocol.RejectionNone)
	o.setFlag(flagUncertain, source.IsUncertain || request.Outcome == protocol.OutcomeUnknown)
	o.setFlag(flagExpires, source.Expires || source.MayInheritExpiry)
	// A serializable transaction can fail for what it read at its snapshot, and for writes of any other key.
	o.setFlag(flagMayBeStale, source.MayBeStale || source.Rejection == protocol.RejectionSerialization && request.Transaction.Isolation == protocol.IsolationSerializable)
	o.setFlag(flagOnlyStrings, source.ReadsOnlyStrings)
	if o.setFlag(flagUncacheable, source.IsUncacheable); source.Kind == protocol.KindRead {
		o.appendedSize = uint16(min(source.Age/time.Second, math.MaxUint16))
	}
	o.setFlag(flagLogin, source.IsLogin)
	o.setFlag(flagInserts, source.InsertsRow)
	o.setFlag(flagSharedCommit, source.IsSharedCommit)
	o.setFlag(flagDecrement, source.Delta < 0)
	o.setFlag(flagToken, len(source.Value.Bytes) >= minTokenSize)
	if source.IsWide() {
		o.flags = o.flags&^(flagToken|flagLength) | flagWide
		o.setFlag(flagDescendants, source.Extent == protocol.ExtentDescendants)
		o.setFlag(flagUncertain, source.Kind == protocol.KindLock || source.Kind == protocol.KindUnlock)
		if o.Observed = digestUnknown; !o.hasFlag(flagStoreRevision) {
			o.Revision = 0
		}
	} else if (source.IsUncertain || request.IsSettled && request.Outcome == protocol.OutcomeUnknown) && source.Kind == protocol.KindLock {
		o.Observed = digestUnknown
	}
}

// SetLostRelease makes an unanswered request a possible release of a lock that its session holds.
func (o *Operation) SetLostRelease(lock *Operation) {
	o.Key, o.Field, o.Kind, o.Revision = lock.Key, lock.Field, protocol.KindUnlock, 0
	o.Observed, o.Installed, o.flags = digestUnknown, digestAbsent, lock.flags&flagWide|flagUncertain|flagAssumed
}

// MarkListed says that the request of a read has a wide read, which covers what the result depends on.
func (o *Operation) MarkListed() { o.flags |= flagListed }

// SetWriteConflict says that o was refused because another write of its key took effect after snapshotStart.
func (o *Operation) SetWriteConflict(snapshotStart int64) {
	o.Revision, o.flags = snapshotStart, o.flags&^flagLength|flagWriteConflict
}

// MoveToSnapshot gives a read the node and the times of the request that took its snapshot. If that is nil, the time is unknown.
func (o *Operation) MoveToSnapshot(request *Operation) {
	if o.flags &^= flagBlocking | flagWaits; request == nil {
		o.flags |= flagMayBeStale
		return
	}
	o.Node, o.Start, o.End, o.ClockError, o.Thread = request.Node, request.Start, request.End, request.ClockError, request.Thread
}

// MarkAfterSnapshot makes a read stand for its statement only. A copy at the snapshot has its value.
func (o *Operation) MarkAfterSnapshot() {
	o.Observed, o.Installed, o.Revision, o.flags = digestUnknown, digestUnknown, 0, o.flags&^(flagLength|flagToken|flagAssumedLevel)|flagAfterSnapshot
}

// SetOpaque makes o an undecoded request.
func (o *Operation) SetOpaque(request *protocol.Request) {
	o.Key, o.Field, o.Observed, o.Installed, o.Revision = 0, 0, 0, 0, 0
	o.Kind, o.flags = protocol.KindWrite, flagOpaque
	o.setFlag(flagHasReply, request.Reply.IsPresent())
	o.setCommand(request)
}

// MarkStreamed says that the reply to an opaque request arrived over time, so that its End says nothing of when the request took effect.
func (o *Operation) MarkStreamed() { o.flags |= flagImmediate }

// ConvertToWide returns an undecoded request as what it is to the decoded ones of its component: a
// possible write of everything. If isIndirect, it returns any request as that to a component which it feeds.
// Revision holds the value that it seems to write, which guides the search and is no evidence. The key and the value of a
// command stay in Field and Installed until relayCommands has used them.
func (o *Operation) ConvertToWide(isIndirect bool) Operation {
	converted := *o
	converted.Key, converted.Field, converted.Observed, converted.Installed, converted.Revision = 0, 0, digestUnknown, digestUnknown, int64(digestAbsent)
	if o.IsMutation() {
		converted.Revision = int64(o.Installed)
	}
	if converted.Kind, converted.flags = protocol.KindWrite, flagOpaque|flagWide|flagUncertain; isIndirect {
		converted.Key, converted.flags = 1, converted.flags|flagIndirect
	}
	if isIndirect && o.IsOpaque() {
		converted.Field, converted.Installed = uint64(o.Revision), o.Installed
	}
	return converted
}

func (o *Operation) setFlag(flag flags, isSet bool) {
	if isSet {
		o.flags |= flag
	}
}

func (o *Operation) hasFlag(flag flags) bool { return o.flags&flag != 0 }

// IsOpaque reports whether the operation is an undecoded request.
func (o *Operation) IsOpaque() bool { return o.hasFlag(flagOpaque) }

// IsMutation reports whether the operation changes its key.
func (o *Operation) IsMutation() bool { return o.Kind.IsMutation() }

func (o *Operation) isSubscription() bool {
	return o.Kind == protocol.KindSubscribe || o.Kind == protocol.KindUnsubscribe
}

// changesValue reports whether the operation may replace a value that reads observe.
func (o *Operation) changesValue() bool { return o.IsMutation() && !o.isSubscription() }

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
	return state == digestAbsent || state == digestZero && o.hasFlag(flagZeroIsAbsent)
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
	if first.Process == second.Process && (first.Request == second.Request || first.Connection != 0 && first.Connection == second.Connection) {
		return first.Effect < second.Effect
	}
	return isEarlier(first, first.End, second, second.Start)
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
