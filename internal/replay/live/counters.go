package live

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// markUnappliedCounters finds the unknown writes to a key-value store that a later value contradicts although other writes lie between.
// Each key of such a write has a known value before it, its process finds one after it, and the answered requests explain all values.
func markUnappliedCounters(effects []*effect) {
	var answered, candidates []*effect
	for _, current := range effects {
		switch {
		case !current.connection.protocol.Traits.HasAny(protocol.TraitTimeToLive):
		case current.hasReply:
			answered = append(answered, current)
		case current.hasUnknownEffects || slices.ContainsFunc(current.statement.footprints, func(write protocol.Operation) bool { return write.IsWide() && write.Kind.IsMutation() }):
			return // it may have undone any write
		case !current.isReadOnly && len(current.statement.footprints) > 0:
			candidates = append(candidates, current)
		}
	}
	if len(candidates) == 0 {
		return
	}
	type registerName struct {
		keyName
		field string
	}
	unanswered, explained := map[keyName][]protocol.Operation{}, map[registerName][]registerAccess{}
	for _, write := range candidates {
		for _, operation := range write.statement.footprints {
			unanswered[getKeyName(&operation)] = append(unanswered[getKeyName(&operation)], operation)
		}
	}
	for _, accesses := range listRegisters(answered) {
		name := registerName{accesses[0].name, string(accesses[0].field)}
		slices.SortStableFunc(accesses, func(first, second registerAccess) int { return first.getReplyTime().Compare(second.getReplyTime()) })
		if writes := unanswered[name.keyName]; len(writes) > 0 && !mayCancelOut(writes) && searchRegister(accesses, protocol.Value{}, nil) != nil {
			explained[name] = accesses
		}
	}
	for _, write := range candidates {
		if write.unknown != nil && len(write.ExpiringKeys) == 0 && !slices.ContainsFunc(write.statement.footprints, func(operation protocol.Operation) bool {
			return operation.IsWide() || operation.Expires || !showsNoEffect(explained[registerName{getKeyName(&operation), string(operation.Field)}], write, &operation)
		}) {
			write.unknown.isContradicted, write.unknown.isConfirmed = true, false
		}
	}
}

// mayCancelOut reports whether several writes of one key may together leave it as it was.
func mayCancelOut(writes []protocol.Operation) bool {
	return len(writes) > 1 && slices.ContainsFunc(writes, func(write protocol.Operation) bool {
		return write.Kind != protocol.KindCounter || write.Delta == 0 || (write.Delta > 0) != (writes[0].Delta > 0)
	})
}

// showsNoEffect reports whether the value of a register is known from before write until its process finds it again, and
// operation would have changed each value in that time.
func showsNoEffect(accesses []registerAccess, write *effect, operation *protocol.Operation) bool {
	written := newRegisterAccess(write, operation).left
	isDetermined := func(value protocol.Value) bool {
		_, isUnchanged := (&registerAccess{found: value}).applyTo(written)
		return (value.State == protocol.StateKnown || value.State == protocol.StateAbsent) && (!isUnchanged || operation.Kind == protocol.KindCounter && operation.Delta != 0)
	}
	isKnown := false
	for _, access := range accesses {
		isEarlier := access.getReplyTime().Before(write.SendTime)
		switch {
		case !isEarlier && !isKnown:
			return false
		case !isEarlier && access.id.Process == write.id.Process && access.SendTime.After(write.SendTime):
			return isDetermined(access.found)
		case access.isWrite:
			isKnown = isDetermined(access.left) && (isEarlier || isDetermined(access.found))
		default:
			isKnown = isKnown || isDetermined(access.found)
		}
	}
	return false
}
