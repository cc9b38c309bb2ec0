package live

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/redis"
)

// The recorded service has either executed a write with an unknown outcome or dropped it. The replay decides as follows:
//
//   - On a Redis server it tries the possible outcomes; see outcome_search.go. The other rules apply where that is impossible.
//   - It withholds the write if the recorded values contradict its effect; see witnesses.go and counters.go.
//   - It withholds the write if the scratch service answers all later reads of its footprint as recorded without it; see unanswered.go.
//   - It forwards any other. After a divergence, a sequencer also tries the opposite decision.
//
// Every later reply is still compared. The result lists each such write, unless a later reply shows its value.

// unknownWrite is the state of a write with an unknown outcome.
type unknownWrite struct {
	ending decode.Ending
	// closeTime is when the last holder of a blocking pop's socket closed it or ended.
	closeTime time.Time
	// mayOutlastClose marks a blocking pop that ended in a timeout or a reset, after which the server may not learn of the close.
	mayOutlastClose bool
	// changes are the first operations for which isStoredChange holds.
	changes []protocol.Operation
	// previous is the unknown write before it in the same pipeline, or nil.
	previous *unknownWrite
	// The write is withheld if there are readers, and the scratch service answers all of them as recorded without it.
	readers []*effect
	// predecessor is the last witness that shows that the write had not taken effect yet, or nil. followers are the next witnesses.
	predecessor *effect
	followers   []*effect
	// isDeferred means that the write is withheld until one of its readers needs it. probedCount of them have started without it.
	// mutex guards both.
	mayBeDeferred, isDeferred bool
	probedCount               int
	mutex                     sync.Mutex
	// isContradicted means that the recorded values show the write to have had no effect, and isConfirmed that one of them is its own.
	isContradicted, isConfirmed bool
	// mayBeModified means that another unknown write to the console may compute a value from this one.
	mayBeModified bool
	// isUndecided means that the later replies fit two outcomes that leave different states.
	isUndecided bool
	// hasUnknownChoice means that the write stores a choice of the server that no reply shows, such as the ID of an XADD.
	hasUnknownChoice bool
	// hasProbeEffect means that a probe has changed the scratch service, and hasLastingProbeEffect that the write does not replace that change.
	hasProbeEffect, hasLastingProbeEffect atomic.Bool
	// needsSearch marks a Redis write other than a flush, whose outcome no probe decides without an outcomeSearch.
	needsSearch bool
	// isPlanned means that an outcomeSearch has made the decision.
	isPlanned bool
	// isWithheld is the decision, which a sequencer makes again in each pass.
	isWithheld bool
}

// newUnknownWrite returns nil unless the request may change stored data, and its server may not have executed it.
// hasReply is false for a reply that cannot be compared, such as the reset of an HTTP/2 stream.
func newUnknownWrite(request *protocol.Request, hasReply bool) *unknownWrite {
	if !mayWrite(request) || !request.MayTakeEffectLater() {
		return nil
	}
	switch request.ErrorClass {
	case protocol.ErrorTimeout:
		return &unknownWrite{ending: decode.EndingTimeout}
	case protocol.ErrorUnavailable, protocol.ErrorTerminated:
		return &unknownWrite{ending: decode.EndingPeerClose}
	default:
	}
	if hasReply && request.Pairing == protocol.PairingFramed && request.ReplyEnd != protocol.EndPrompt {
		return nil // the server itself answered, as with HTTP 202
	}
	if !hasReply && request.Reply.IsPresent() {
		return &unknownWrite{ending: decode.EndingPeerClose}
	}
	return &unknownWrite{}
}

func mayWrite(request *protocol.Request) bool {
	return request.IsOpaque || request.HasUnknownEffects || slices.ContainsFunc(request.Operations, isStoredChange)
}

// isStoredChange reports whether the request spells out the operation, and its effect outlasts the session.
func isStoredChange(operation protocol.Operation) bool {
	switch operation.Kind {
	case protocol.KindLock:
		return operation.Value.State == protocol.StateKnown
	case protocol.KindUnlock, protocol.KindSubscribe, protocol.KindUnsubscribe, protocol.KindPublish:
		return false
	default:
		return operation.Kind.IsMutation() && !operation.IsIndirect
	}
}

// completeUnknownWrites takes the effects of a connection whose requests the server executes in order.
func completeUnknownWrites(effects []*effect, ending decode.Ending, killTime time.Time) {
	hasLaterReply := false
	for _, current := range slices.Backward(effects) {
		isIndependent := current.connection.isDatagram || current.isMultiplexed
		switch {
		case current.unknown == nil:
			hasLaterReply = hasLaterReply || current.hasReply
		case current.isBlocking && current.connection.protocol.Trials == nil: // see forwardRequest
			if current.isRedis() && redis.IsBlockingPop(current.Sent) {
				popEnding := cmp.Or(current.unknown.ending, ending)
				current.unknownPop = &unknownWrite{ending: popEnding, closeTime: killTime, mayOutlastClose: popEnding != decode.EndingNone && killTime.IsZero()}
			}
			current.unknown = nil
		case hasLaterReply && current.isOpaque && !isIndependent: // the peer has read it, and its output is part of a later reply
			current.unknown = nil
		case current.isMultiplexed: // its client may give up without waiting on the connection
			current.unknown.ending = cmp.Or(current.unknown.ending, ending, decode.EndingTimeout)
		default:
			current.unknown.ending = cmp.Or(current.unknown.ending, ending)
			current.unknown.hasUnknownChoice = current.isRedis() && redis.HasServerChoice(slices.Concat(current.Queued, current.Sent))
		}
	}
}

// isAnsweredByGateway reports whether a later reply confirms the write although its own is an error, which its server thus did not send.
func (e *effect) isAnsweredByGateway() bool {
	return e.unknown != nil && e.unknown.isConfirmed && e.hasReply && !e.isOpaque
}

func (e *effect) isRedis() bool {
	return e.connection.protocol.Name == redis.Protocol.Name
}

func (e *effect) isWithheld() bool { return e.unknown != nil && e.unknown.isWithheld }

// decideUnknownWrites takes the effects of all routes, by connection.
func decideUnknownWrites(effects []*effect) {
	writes := slices.DeleteFunc(slices.Clone(effects), func(current *effect) bool { return current.unknown == nil })
	if len(writes) == 0 {
		return
	}
	markModifiedAssignments(writes)
	index := indexWitnesses(effects)
	for _, write := range writes {
		index.examineWrite(write)
	}
	markUnappliedCounters(effects)
	for start, end := 0, 0; start < len(writes); start = end {
		for end < len(writes) && writes[end].connection == writes[start].connection {
			end++
		}
		alignPipeline(writes[start:end])
	}
	for _, write := range writes {
		write.unknown.isWithheld = write.unknown.isContradicted
		write.unknown.needsSearch = write.isRedis() && !slices.ContainsFunc(write.unknown.changes, isWideDeletion)
		write.unknown.isUndecided = write.unknown.isUndecided && !write.unknown.isContradicted && !write.unknown.isConfirmed
		if write.isWithheld() && write.connection.protocol.Trials == nil { // the decision is final, so it explains no reply
			write.statement.footprints, write.writes = nil, nil
		}
	}
}

// alignPipeline takes the unknown writes of one connection. The server has executed a prefix of those without a complete reply.
func alignPipeline(writes []*effect) {
	writes = slices.DeleteFunc(slices.Clone(writes), func(write *effect) bool { return write.hasReply && !write.isOpaque })
	executedCount := 0
	for index, write := range writes {
		if write.unknown.isConfirmed {
			executedCount = index + 1
		}
	}
	isDropped := false
	for index, write := range writes {
		isDropped = index >= executedCount && (isDropped || write.unknown.isContradicted)
		write.unknown.isConfirmed, write.unknown.isContradicted = index < executedCount, isDropped
		if index > 0 {
			write.unknown.previous = writes[index-1].unknown
		}
	}
}

// decideWithholding sets isWithheld. isAnsweredWithout reports whether the scratch service gives a reader its recorded reply now.
func (w *unknownWrite) decideWithholding(isAnsweredWithout func(reader *effect) bool) {
	switch {
	case w.isPlanned:
	case w.isConfirmed:
		w.isWithheld = false
	case w.isContradicted, w.previous != nil && w.previous.isWithheld:
		w.isWithheld = true
	default:
		w.isWithheld = len(w.readers) > 0 &&
			!slices.ContainsFunc(w.readers, func(reader *effect) bool { return !isAnsweredWithout(reader) })
	}
}

// decideWithholding precedes the execution of write. A sequencer tries each read as early as possible, so it needs no probes.
func (q *sequencer) decideWithholding(write *step) {
	write.unknown.decideWithholding(func(reader *effect) bool { return q.stepsByEffect[reader].isDone })
	write.unknown.isWithheld = write.unknown.isWithheld != write.invertsWithholding
}

// listWithholdingAlternatives returns a pass with the opposite decision for each of the latest unknown writes.
func (q *sequencer) listWithholdingAlternatives(parent alternative) (alternatives []alternative) {
	const maxAlternativeCount = 4
	for index, earlier := range slices.Backward(append(slices.Clip(q.actions), action{step: q.failedStep})) {
		if earlier.unknown == nil || earlier.invertsWithholding || len(alternatives) == maxAlternativeCount {
			continue
		}
		// Where a later execution gives the same replies, no reply shows that execution. So this comes before any reversal.
		cost := parent.cost + 2*costRecordedValue + 2*rateConflict(q.failedStep, earlier.step) + len(alternatives)
		reversals := append(slices.Clip(parent.reversals), reversal{first: earlier.step})
		alternatives = append(alternatives, alternative{q.actions[:index], reversals, cost, len(q.byReplyTime)})
	}
	return alternatives
}

// ListUnknownWrites returns the sends of the writes with an unknown outcome that were withheld, and of those
// that were forwarded although no recorded value confirms them. It is final after Finish.
func (s *StandIn) ListUnknownWrites() (withheld, unconfirmed []causal.AccessID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listWrites(func(write *unknownWrite) bool { return write.isWithheld }),
		s.listWrites(func(write *unknownWrite) bool { return !write.isWithheld && !write.isConfirmed })
}

// ListUndecidedWrites returns the sends of the writes that cause replay.StatusUndecided. It is final after Finish.
func (s *StandIn) ListUndecidedWrites() []causal.AccessID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listUndecidedWrites()
}

// IsStateVerified reports whether equal replies imply the recorded final state. That holds only for Redis requests
// with known effects, and with a recorded outcome or one that an outcomeSearch has found. It is final after Finish.
func (s *StandIn) IsStateVerified() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, client := range s.clients {
		for _, request := range client.effects {
			if !request.isRedis() || request.hasUnknownEffects || request.isOpaque ||
				request.unknown != nil && !request.unknown.isPlanned ||
				request.unknownPop != nil && !request.unknownPop.isPlanned {
				return false
			}
		}
	}
	return len(s.listUndecidedWrites()) == 0
}

// listUndecidedWrites requires s.mutex.
func (s *StandIn) listUndecidedWrites() []causal.AccessID {
	sends := s.listWrites((*unknownWrite).leavesStateUndecided)
	for _, client := range s.clients {
		for _, script := range client.effects {
			if script.hidesChoice && script.isComplete && !script.isWithheld() && (script.unknown == nil || !script.unknown.leavesStateUndecided()) {
				sends = append(sends, causal.AccessID{Process: client.index, Number: script.sendAccess})
			}
		}
	}
	return sends
}

// leavesStateUndecided is false for a write that was withheld together with an earlier one of its pipeline.
func (w *unknownWrite) leavesStateUndecided() bool {
	isUndecided := w.isUndecided
	switch {
	case w.isPlanned:
	case len(w.readers) > 0: // it is forwarded only if one of them needs it; see fitsBothOutcomesOfFlush
		isUndecided = isUndecided || w.needsSearch && !w.isContradicted // a read may fit both outcomes
		isUndecided = isUndecided && w.isWithheld && (w.previous == nil || !w.previous.isWithheld)
	default:
		isUndecided = isUndecided && !w.isWithheld
	}
	return isUndecided || w.hasUnknownChoice && !w.isWithheld || w.hasLastingProbeEffect.Load()
}

// listWrites requires s.mutex.
func (s *StandIn) listWrites(isListed func(*unknownWrite) bool) (sends []causal.AccessID) {
	for _, client := range s.clients {
		for _, write := range client.effects {
			if write.unknownPop != nil && !write.unknownPop.isUndecided { // the usual end of a worker
				continue
			}
			if unknown := cmp.Or(write.unknown, write.unknownPop); unknown != nil && write.isComplete && isListed(unknown) {
				sends = append(sends, causal.AccessID{Process: client.index, Number: write.sendAccess})
			}
		}
	}
	return sends
}
