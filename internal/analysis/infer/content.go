package infer

import (
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/protocol"
)

// This file turns what a decoder found into the fields of an Operation.

// SetContent fills in what the decoder found. namespaceHash hashes source.Namespace.
func (o *Operation) SetContent(namespaceHash uint64, request *protocol.Request, source *protocol.Operation) {
	o.resetContent(hashFootprint(namespaceHash, source), source.Kind, 0)
	if len(source.Field) > 0 {
		o.Field = xxhash.Sum64(source.Field)&^fieldTypeMask | uint64(source.FieldType)<<1 | 1
	}
	o.setValues(source)
	o.setVersion(source)
	o.setAttributes(request, source)
	if source.IsWide() {
		o.markWide(source)
	} else if (source.IsUncertain || request.IsSettled && request.Outcome == protocol.OutcomeUnknown) && source.Kind == protocol.KindLock {
		o.Observed = digestUnknown
	}
}

// resetContent keeps only the node, the times and the address.
func (o *Operation) resetContent(key uint64, kind protocol.Kind, initialFlags flags) {
	o.Key, o.Field, o.Kind, o.Observed, o.Installed = key, 0, kind, digestUnknown, digestUnknown
	o.attributes, o.operand = attributes{flags: initialFlags}, 0
}

func (o *Operation) setValues(source *protocol.Operation) {
	o.Observed, o.Installed = digestValue(&source.Previous), digestValue(&source.Value)
	switch source.Kind {
	case protocol.KindRead, protocol.KindDeliver, protocol.KindPop:
		if source.Rejection == protocol.RejectionCondition && o.Installed == digestUnknown && o.Observed.isContent() {
			o.Installed = o.Observed | negationBit
		}
		o.Observed = o.Installed
	case protocol.KindExpire:
		o.Kind, o.Observed = protocol.KindRead, digestExists
	case protocol.KindDelete, protocol.KindUnlock:
		o.Installed = digestAbsent
	case protocol.KindLock:
		o.Observed, o.Installed = digestAbsent, max(o.Installed, digestExists)
	case protocol.KindAppend:
		o.Installed, o.appendedSize = digestExists, uint16(len(source.Value.Bytes))
	default:
	}
}

// setVersion follows setValues.
func (o *Operation) setVersion(source *protocol.Operation) {
	isObservation := source.Kind == protocol.KindRead || source.Kind == protocol.KindDeliver || source.Kind == protocol.KindPop
	switch {
	case source.Kind == protocol.KindAppend || source.Kind == protocol.KindPush:
		o.setOperand(operandLength, source.Length)
	case source.StoreRevision != 0 && source.Kind == protocol.KindRead:
		o.setOperand(operandStoreRevision, source.StoreRevision)
	case source.StoreRevision != 0 && source.Revision != 0 && source.Kind != protocol.KindDeliver:
		o.setOperand(operandStoreRevision, source.Revision)
	case source.Revision != 0:
		o.setOperand(operandRevision, source.Revision)
	case isObservation && (o.Observed.isContent() || o.Observed == digestAbsent):
		o.setOperand(operandLength, int64(len(source.Value.Bytes)))
	}
}

func (o *Operation) setAttributes(request *protocol.Request, source *protocol.Operation) {
	isLockOrPop := source.Kind == protocol.KindLock || source.Kind == protocol.KindPop || string(source.Namespace) == protocol.LockNamespace
	isAborted := source.Rejection == protocol.RejectionSerialization || source.Rejection == protocol.RejectionDeadlock
	// A serializable transaction can fail for what it read at its snapshot, and for writes of any other key.
	hasEarlierCause := source.Rejection == protocol.RejectionSerialization &&
		request.Transaction.Isolation == protocol.IsolationSerializable
	o.setFlag(flagBlocking, request.IsBlocking)
	o.setFlag(flagWaits, request.IsBlocking && (isLockOrPop || len(request.Operations) == 1) || isAborted)
	o.setFlag(flagIndirect, source.IsIndirect)
	o.setFlag(flagRejected, source.Rejection != protocol.RejectionNone)
	o.setFlag(flagUncertain, source.IsUncertain || request.Outcome == protocol.OutcomeUnknown)
	o.setFlag(flagExpires, source.Expires || source.MayInheritExpiry || source.Kind == protocol.KindExpire)
	o.setFlag(flagMayBeStale, source.MayBeStale || hasEarlierCause)
	o.setFlag(flagToken, len(source.Value.Bytes) >= minTokenSize)
	o.setFlag(flagShortNumber, isShortNumber(source.Value.Bytes))
	o.setTrait(traitDecrement, source.Delta < 0)
	o.setTrait(traitOnlyStrings, source.ReadsOnlyStrings)
	o.setTrait(traitUncacheable, source.IsUncacheable)
	o.setTrait(traitLogin, source.IsLogin)
	o.setTrait(traitInserts, source.InsertsRow)
	o.setTrait(traitMayBeRolledBack, source.MayBeRolledBack)
	o.setTrait(traitPresumedRolledBack, source.IsPresumedRolledBack)
	o.setTrait(traitSharedCommit, source.IsSharedCommit)
	if source.Kind == protocol.KindRead {
		o.appendedSize = uint16(min(source.Age/time.Second, math.MaxUint16))
	}
}

func isShortNumber(value []byte) bool {
	const maxDigitCount = 7
	return len(value) <= maxDigitCount && !slices.ContainsFunc(value, func(character byte) bool { return character < '0' || character > '9' })
}

// markWide removes what only the operation on one key can show.
func (o *Operation) markWide(source *protocol.Operation) {
	o.Observed, o.flags = digestUnknown, o.flags&^flagToken|flagWide
	o.setFlag(flagDescendants, source.Extent == protocol.ExtentDescendants)
	o.setFlag(flagUncertain, source.Kind == protocol.KindLock || source.Kind == protocol.KindUnlock)
	if !o.hasOperand(operandStoreRevision) {
		o.setOperand(operandNone, 0)
	}
}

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

// MarkListed says that the request of a read has a wide read, which covers what the result depends on.
func (o *Operation) MarkListed() { o.flags |= flagListed }

// MoveToSnapshot gives a read the node and the times of the request that took its snapshot. If that is nil, the time is unknown.
func (o *Operation) MoveToSnapshot(request *Operation) {
	if o.flags &^= flagBlocking | flagWaits; request == nil {
		o.flags |= flagMayBeStale
		return
	}
	o.Node, o.Start, o.End, o.ClockError, o.Thread = request.Node, request.Start, request.End, request.ClockError, request.Thread
}

// MarkStreamed says that the reply to an opaque request arrived over time, so that its End says nothing of when the request took effect.
func (o *Operation) MarkStreamed() { o.flags |= flagImmediate }

// SetLostRelease makes an unanswered request a possible release of a lock that its session holds.
func (o *Operation) SetLostRelease(lock *Operation) {
	o.resetContent(lock.Key, protocol.KindUnlock, lock.flags&flagWide|flagUncertain)
	o.Field, o.Installed, o.findings = lock.Field, digestAbsent, findingAssumed
}

// SetWriteConflict says that o was refused because another write of its key took effect after snapshotStart.
func (o *Operation) SetWriteConflict(snapshotStart int64) {
	o.setOperand(operandSnapshotTime, snapshotStart)
}

// MarkAfterSnapshot makes a read stand for its statement only. A copy at the snapshot has its value.
func (o *Operation) MarkAfterSnapshot() {
	o.Observed, o.Installed, o.flags = digestUnknown, digestUnknown, o.flags&^flagToken|flagAfterSnapshot
	o.setOperand(operandNone, 0)
}

// SetOpaque makes o an undecoded request.
func (o *Operation) SetOpaque(request *protocol.Request) {
	o.resetContent(0, protocol.KindWrite, flagOpaque)
	o.setTrait(traitHasReply, request.Reply.IsPresent())
	o.setCommand(request)
}

// ConvertToWide returns an undecoded request as what it is to the decoded ones of its component: a
// possible write of everything. If isIndirect, it returns any request as that to a component which it feeds.
// The key and the value of a command stay in Field and Installed until relayCommands has used them.
func (o *Operation) ConvertToWide(isIndirect bool) Operation {
	converted, suggested := *o, digestAbsent
	if o.IsMutation() {
		suggested = o.Installed
	}
	converted.resetContent(0, protocol.KindWrite, flagOpaque|flagWide|flagUncertain)
	converted.setOperand(operandSuggestedValue, int64(suggested))
	if isIndirect {
		converted.Key, converted.flags = 1, converted.flags|flagIndirect
	}
	if isIndirect && o.IsOpaque() {
		converted.Field, converted.Installed = uint64(o.getOperand(operandCommandKey)), o.Installed
	}
	return converted
}
