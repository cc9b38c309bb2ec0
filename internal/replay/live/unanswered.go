package live

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// orderUnansweredWrites puts each unanswered Redis write after the latest writes of its key that were answered before it was sent.
// Inference need not order two changes of a counter, but the reply to the first shows whether the second has preceded it.
func (s *StandIn) orderUnansweredWrites(effects []*effect) (dependencies []*dependency) {
	for _, current := range effects {
		if current.hasReply || !current.connection.protocol.Traits.HasAny(protocol.TraitSessions) {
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

// orderUnknownWrites puts each unknown write between its witnesses. Nothing else orders it before the later requests of its own
// process, which did not wait for it.
func orderUnknownWrites(effects []*effect) (dependencies []*dependency) {
	for _, write := range effects {
		if write.unknown == nil || write.hasReply || write.unknown.isContradicted {
			continue
		}
		isStatement := write.connection.protocol.Trials != nil
		if predecessor := write.unknown.predecessor; predecessor != nil {
			dependencies = append(dependencies, &dependency{from: predecessor, to: write, strength: strengthDeduction})
			if isStatement { // a sequencer orders by time
				write.SendTime = predecessor.getReplyTime().Add(time.Nanosecond)
			}
		} else if isStatement {
			continue
		}
		for _, follower := range write.unknown.followers {
			dependencies = append(dependencies, &dependency{from: write, to: follower, strength: strengthTieBreak})
		}
		if !isStatement && write.canProbe() && write.closesConnection && !write.unknown.isConfirmed && write.unknown.previous == nil {
			for _, reader := range write.unknown.readers {
				reader.deferredWrites = append(reader.deferredWrites, write)
			}
			write.unknown.mayBeDeferred = len(write.unknown.readers) > 0
		}
	}
	return dependencies
}

// forwardDeferredWrites precedes reader. It forwards withheld writes until the scratch service gives reader its recorded reply.
// A probe at the time of the write cannot decide that if other requests change the reply in between.
func (s *StandIn) forwardDeferredWrites(reader *effect) (err error) {
	for _, write := range reader.deferredWrites {
		unknown := write.unknown
		unknown.mutex.Lock()
		if unknown.isDeferred && (reader.isOpaque || !s.probeReader(write, reader)) {
			unknown.isDeferred, unknown.isWithheld = false, false
			if forwardErr := s.forwardEffect(write); !errors.Is(forwardErr, errNotCompared) {
				err = errors.Join(err, forwardErr)
			}
		} else if unknown.probedCount++; unknown.isDeferred && unknown.probedCount == len(unknown.readers) {
			write.connection.closeSocket()
		}
		unknown.mutex.Unlock()
	}
	return err
}

// deferWrite reports whether the decision on write is left to its readers, none of which may have started.
// After a probe with an effect, the next one would match although the write is needed.
func (w *unknownWrite) deferWrite() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.mayBeDeferred && !w.isWithheld && w.probedCount == 0 && !w.hasProbeEffect.Load() {
		w.isDeferred, w.isWithheld = true, true
	}
	return w.isDeferred
}

func (s *StandIn) forwardEffect(current *effect) error {
	if current.canPollForEffect() {
		return s.forwardAndPoll(current)
	}
	return current.connection.forwardRequest(s.lifetime, current, s.options.ReplyTimeout)
}

// canProbe reports whether a read gets its reply also outside its recorded session, and apart from any other output.
func (e *effect) canProbe() bool {
	return !e.connection.protocol.Traits.HasAny(protocol.TraitConfiguration | protocol.TraitUndecoded)
}

// probeReader sends a copy of reader, and reports whether it gets the recorded reply. In a protocol
// with sessions it uses the connection of write, which is logged in and has selected the database.
func (s *StandIn) probeReader(write, reader *effect) bool {
	probe := effect{Recorded: reader.Recorded, hasReply: true, hasPartialReply: reader.hasPartialReply, isMultiplexed: reader.isMultiplexed}
	probe.Expirations, probe.Connection = nil, write.Connection
	connection := write.connection
	if !connection.protocol.Traits.HasAny(protocol.TraitSessions) {
		original := reader.connection
		connection = &scratchConnection{route: original.route, protocol: original.protocol, adapter: original.adapter}
		connection.isDatagram, probe.closesConnection = original.isDatagram, true
	}
	if connection.forwardRequest(s.lifetime, &probe, s.options.ReplyTimeout) == nil {
		return true
	}
	// A request such as DEL is a reader if it had no recorded effect, but with another reply it may have had one.
	if changes := slices.DeleteFunc(slices.Clone(connection.comparedOperations), isNoStoredChange); write.unknown != nil && len(changes) > 0 {
		write.unknown.hasProbeEffect.Store(true)
		isRetry := bytes.Equal(write.Sent, reader.Sent) && bytes.Equal(write.Queued, reader.Queued)
		if !isRetry && (len(reader.Expirations) > 0 || !deletesKeysOf(write, changes)) {
			write.unknown.hasLastingProbeEffect.Store(true)
		}
	}
	return false
}

func isNoStoredChange(operation protocol.Operation) bool { return !isStoredChange(operation) }

// deletesKeysOf reports whether write only deletes, and includes all that changes have changed.
func deletesKeysOf(write *effect, changes []protocol.Operation) bool {
	deletions := write.unknown.changes
	return !slices.ContainsFunc(deletions, func(change protocol.Operation) bool { return change.Kind != protocol.KindDelete || change.IsUncertain }) &&
		!slices.ContainsFunc(changes, func(change protocol.Operation) bool {
			return change.IsWide() || !slices.ContainsFunc(deletions, func(deletion protocol.Operation) bool {
				return protocol.MayOverlap(&deletion, &change) && (len(deletion.Field) == 0 || bytes.Equal(deletion.Field, change.Field))
			})
		})
}

// probeUnknownWrite decides whether write is withheld. It is called when its prerequisites are complete.
func (s *StandIn) probeUnknownWrite(write *effect) {
	results := map[[2]string]bool{}
	write.unknown.decideWithholding(func(reader *effect) bool {
		s.mutex.Lock()
		isMatched := reader.isComplete && reader.outcome == outcomeMatched
		s.mutex.Unlock()
		exchange := [2]string{string(reader.Queued) + string(reader.Sent), string(reader.Reply)}
		results[exchange] = results[exchange] || isMatched || write.canProbe() && !reader.isOpaque && s.probeReader(write, reader)
		return results[exchange]
	})
}

// An identical server may never answer a write that the recorded one did not answer. Instead of waiting for
// its whole unansweredDuration, the replay then continues once the reads that follow it get their recorded replies.

// canPollForEffect reports whether the effect is an unanswered HTTP/1 write that only reads and its own retries follow.
func (e *effect) canPollForEffect() bool {
	return e.unansweredDuration > 0 && e.connection.protocol.Traits.HasAny(protocol.TraitResourcePaths) && !e.isWithheld() &&
		!e.isMultiplexed && e.closesConnection && len(e.Sent) <= readBufferSize &&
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
		return reader.isReadOnly && reader.hasReply && !s.probeReader(write, reader)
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
