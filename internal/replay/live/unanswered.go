package live

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// markUnappliedWrites finds the unanswered Redis writes that the server never executed, as after it had closed an idle connection.
// Each key of such a write has a known value before it, its process finds one after it, and the answered requests explain all values.
func markUnappliedWrites(effects []*effect) {
	var answered, candidates []*effect
	for _, current := range effects {
		switch {
		case current.connection.protocol.Name != "redis":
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
		if !write.isBlocking && len(write.ExpiringKeys) == 0 && !slices.ContainsFunc(write.statement.footprints, func(operation protocol.Operation) bool {
			return operation.IsWide() || operation.Expires || !showsNoEffect(explained[registerName{getKeyName(&operation), string(operation.Field)}], write, &operation)
		}) {
			write.isUnapplied, write.statement.footprints, write.writes = true, nil, nil
		}
	}
}

// orderUnansweredWrites puts each unanswered Redis write after the latest writes of its key that were answered before it was sent.
// Inference need not order two changes of a counter, but the reply to the first shows whether the second has preceded it.
func (s *StandIn) orderUnansweredWrites(effects []*effect) (dependencies []*dependency) {
	for _, current := range effects {
		if current.hasReply || current.connection.protocol.Name != "redis" {
			continue
		}
		for index := range current.statement.footprints {
			writes := s.mutations.byKey[getKeyName(&current.statement.footprints[index])]
			end, _ := slices.BinarySearchFunc(writes, current.SendTime, func(write mutation, limit time.Time) int { return write.SendTime.Compare(limit) })
			for _, earlier := range writes[max(0, end-maxNeighborCount):end] {
				if earlier.hasReply && earlier.connection != current.connection && s.getEndTime(earlier.effect, current).Before(current.SendTime) {
					dependencies = append(dependencies, &dependency{from: earlier.effect, to: current, strength: strengthClock})
				}
			}
		}
	}
	return dependencies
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

// An identical server may never answer a write that the recorded one did not answer. Instead of waiting for
// its whole unansweredDuration, the replay then continues once the reads that follow it get their recorded replies.

// canPollForEffect reports whether the effect is an unanswered HTTP/1 write that only reads and its own retries follow.
func (e *effect) canPollForEffect() bool {
	return e.unansweredDuration > 0 && e.connection.protocol.Name == "http" && !e.isMultiplexed && e.closesConnection && len(e.Sent) <= readBufferSize &&
		slices.ContainsFunc(e.successors, func(reader *effect) bool {
			return reader.isReadOnly && mayOverlap(reader.statement.footprints, e.statement.footprints)
		}) &&
		!slices.ContainsFunc(e.successors, func(successor *effect) bool {
			return !successor.isReadOnly && (!e.isPut() || !bytes.Equal(e.Sent, successor.Sent))
		})
}

func (s *StandIn) forwardAndPoll(write *effect) error {
	connection := write.connection
	defer connection.closeSocket()
	isMismatch := func(reader *effect) bool {
		polling := scratchConnection{route: reader.connection.route, protocol: reader.connection.protocol, adapter: reader.connection.adapter}
		copied := effect{Recorded: reader.Recorded, hasReply: true, hasPartialReply: reader.hasPartialReply, isMultiplexed: reader.isMultiplexed, closesConnection: true}
		return reader.isReadOnly && reader.hasReply && polling.forwardRequest(s.lifetime, &copied, unansweredTimeout) != nil
	}
	if !slices.ContainsFunc(write.successors, isMismatch) { // no read shows when the write has been applied
		return connection.forwardRequest(s.lifetime, write, s.options.ReplyTimeout)
	}
	if err := connection.forwardRequest(s.lifetime, &effect{Recorded: write.Recorded}, s.options.ReplyTimeout); err != nil {
		return err
	}
	deadline := time.Now().Add(s.options.ReplyTimeout + write.unansweredDuration)
	for !connection.hasReply(write) && time.Now().Before(deadline) && slices.ContainsFunc(write.successors, isMismatch) {
		if err := connection.exchangeBytes(write, nil, unansweredTimeout); !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return s.lifetime.Err()
}
