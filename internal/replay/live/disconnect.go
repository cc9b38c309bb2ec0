package live

import (
	"bytes"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// delayDisconnects moves the end of each session that an idle timeout or the death of its process closed. That has the time of the last access, in
// which the process may have waited long. It held its locks until it was known to be dead, or until another session got one.
// Within that bound it moves only past the last request that may have observed one, since any later request may have waited for it.
func (s *StandIn) delayDisconnects(effects []*effect) {
	convertTime := newTimeConverter(s.options.Log)
	for _, closing := range effects {
		if !closing.isDisconnect || !closing.followsSessionEnd && closing.sendAccess < s.summaries[closing.id.Process].AccessCount {
			continue
		}
		latest := convertTime(closing.id.Process, s.options.Index.GetSpan(closing.id.Process).LastTime)
		if closing.followsSessionEnd { // the request only learned of the end
			latest, closing.SendTime = closing.SendTime, closing.idleStartTime
		}
		for _, other := range effects {
			if replyTime := other.getReplyTime(); other.hasReply && other.connection != closing.connection && replyTime.After(closing.SendTime) && replyTime.Before(latest) && takesReleasedLock(other, closing) {
				latest = replyTime.Add(-time.Nanosecond)
			}
		}
		for _, other := range effects {
			if end := other.getReplyTime().Add(time.Nanosecond); other.hasReply && other.connection != closing.connection &&
				end.After(closing.SendTime) && other.SendTime.Before(latest) && latest.After(closing.SendTime) && other.mayObserveLock() {
				closing.SendTime, closing.isDelayed = slices.MinFunc([]time.Time{end, latest}, time.Time.Compare), true
			}
		}
	}
}

// mayObserveLock reports whether the reply may depend on another session's lock, as with NOWAIT, SKIP LOCKED, pg_locks or a lock function.
func (e *effect) mayObserveLock() bool {
	const lockActions = protocol.ActionLock | protocol.ActionUnlock | protocol.ActionLockTable | protocol.ActionSkipLocked
	info := &e.statement
	return e.hasUnknownEffects || info.action.HasAny(lockActions) || info.constraints.HasAny(protocol.ObservesLocks) ||
		info.isFailed && info.rejection != protocol.RejectionDuplicate && info.rejection != protocol.RejectionConstraint ||
		info.action.HasAny(protocol.ActionScript) && !info.isUndoable
}

// takesReleasedLock counts a write outside a transaction, whose lock is not among its operations. A possible overlap
// is enough only for a request that has no trial, and would wait.
func takesReleasedLock(taker, closing *effect) bool {
	needsSameKey := taker.statement.isUndoable || taker.statement.action.HasAny(protocol.ActionSkipLocked)
	return slices.ContainsFunc(taker.statement.footprints, func(taken protocol.Operation) bool {
		return taken.Kind.IsMutation() && taken.Kind != protocol.KindUnlock && !taken.IsIndirect && slices.ContainsFunc(closing.statement.footprints, func(released protocol.Operation) bool {
			return protocol.MayOverlap(&taken, &released) && (!needsSameKey || !taken.IsWide() && bytes.Equal(taken.Key, released.Key))
		})
	})
}

// findKilledSession returns the first open session that may have ended before the reply of waiter, whose trial has failed.
func (q *sequencer) findKilledSession(waiter *step) *step {
	for _, closing := range q.steps {
		if last := closing.previous; closing.isDelayed && !closing.isDone && last != nil && last.isDone && last.SendTime.Before(waiter.getReplyTime()) {
			return closing
		}
	}
	return nil
}
