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
		case !current.isReadOnly && !current.isBlocking && !current.hasUnknownEffects && len(current.statement.footprints) > 0:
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
	isWritten, explained := map[keyName]bool{}, map[registerName][]registerAccess{}
	for _, write := range candidates {
		for index := range write.statement.footprints {
			isWritten[getKeyName(&write.statement.footprints[index])] = true
		}
	}
	for _, accesses := range listRegisters(answered) {
		name := registerName{accesses[0].name, string(accesses[0].field)}
		slices.SortStableFunc(accesses, func(first, second registerAccess) int { return first.getReplyTime().Compare(second.getReplyTime()) })
		if isWritten[name.keyName] && searchRegister(accesses, protocol.Value{}, nil) != nil {
			explained[name] = accesses
		}
	}
	for _, write := range candidates {
		if !slices.ContainsFunc(write.statement.footprints, func(operation protocol.Operation) bool {
			return operation.IsWide() || !showsNoEffect(explained[registerName{getKeyName(&operation), string(operation.Field)}], write)
		}) {
			write.isUnapplied, write.statement.footprints, write.writes = true, nil, nil
		}
	}
}

// showsNoEffect reports whether the value of a register is known from before write until its process finds it again.
func showsNoEffect(accesses []registerAccess, write *effect) bool {
	isDetermined := func(value protocol.Value) bool {
		return value.State == protocol.StateKnown || value.State == protocol.StateAbsent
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
