package live

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// The reply of a database depends on more than inference can see: on predicates and aggregates, on
// gap locks, on the locks of statements that failed. One wrong guess among thousands would end the replay.
// So the requests to a database are forwarded one at a time by a sequencer, which asks the scratch service:
//
//   - A request is admitted once every request that was answered before it was sent is complete.
//   - An admitted request that changes nothing is tried at once, and again after each change, until its reply matches.
//   - Of the others, the next is the earliest whose inferred predecessors are complete. If its reply
//     differs it is undone, and another is tried.
//
// So only requests that overlapped in the recording can change their order. A commit is never undone.

const (
	// lockWaitDelay is the time that a statement gets to reach a lock, and wakeDelay the time to finish once the lock may be free.
	lockWaitDelay, wakeDelay = 20 * time.Millisecond, 2 * time.Millisecond
	// maxRestartSize bounds the requests that are repeated or tried in advance for the sake of one snapshot.
	maxRestartSize = 64
)

// errInjected is the result of a request whose recorded abort was imposed on the scratch service.
var errInjected = errors.New("the recorded abort was injected")

// step is the state of one request in a sequencer.
type step struct {
	*effect
	previous     *step // of its connection
	predecessors []*step
	// If the request takes a snapshot, transactionStart holds the earlier requests of its transaction, laterQueries those that
	// can be tried in advance, and uncheckedReads what the others read in the snapshot.
	transactionStart, laterQueries []*effect
	uncheckedReads                 []protocol.Operation
	// isEager means that it is tried whatever its predecessors, and isWaiting that it is in progress and probably waits for a lock.
	isEager, isAdmitted, isWaiting, isDone bool
	// triedVersion is the sequencer's version at the last trial.
	triedVersion int
}

type trialResult struct {
	*step
	err     error
	isFinal bool // a mismatch has not been undone
}

// sequencer forwards the requests of one route.
type sequencer struct {
	standIn    *StandIn
	statements *protocol.Trials
	// bySendTime has the steps that time has not admitted, and byReplyTime starts at the first answered one that is not done.
	bySendTime, byReplyTime []*step
	admitted                []*step // that are not done, by the time of their replies
	// version counts the requests that may have changed the state of the service, from 1.
	version int
	// results receives those of the waitingCount steps that have isWaiting.
	results      chan trialResult
	waitingCount int
}

func compareReplyTimes(first, second *step) int {
	return first.getReplyTime().Compare(second.getReplyTime())
}

// createSequencers creates one for each scratch database. Several routes may lead to the same.
func (s *StandIn) createSequencers(routes map[uint64]*route) {
	byScratch := map[netip.AddrPort][]*effect{}
	for _, id := range slices.Sorted(maps.Keys(routes)) {
		byScratch[routes[id].scratch[0]] = append(byScratch[routes[id].scratch[0]], routes[id].effects...)
	}
	for _, effects := range byScratch {
		if created := newSequencer(s, effects); created != nil {
			s.sequencers = append(s.sequencers, created)
		}
	}
}

// newSequencer returns nil unless the effects all use one protocol that has trials. It takes over their dependencies.
func newSequencer(standIn *StandIn, effects []*effect) *sequencer {
	if len(effects) == 0 || slices.ContainsFunc(effects, func(current *effect) bool { return current.connection.protocol.Trials == nil }) {
		return nil
	}
	created := &sequencer{standIn: standIn, statements: effects[0].connection.protocol.Trials, version: 1, results: make(chan trialResult)}
	steps, byConnection := map[*effect]*step{}, map[*scratchConnection][]*step{}
	for _, current := range effects {
		added, earlier := &step{effect: current}, byConnection[current.connection]
		if len(earlier) > 0 {
			added.previous = earlier[len(earlier)-1]
		}
		steps[current], byConnection[current.connection], current.isSequenced = added, append(earlier, added), true
		if created.bySendTime = append(created.bySendTime, added); current.hasReply {
			created.byReplyTime = append(created.byReplyTime, added)
		}
	}
	for _, ofConnection := range byConnection {
		for index := range ofConnection {
			created.classifyStep(ofConnection, index)
		}
	}
	for _, current := range created.bySendTime {
		for _, edge := range current.dependencies {
			if earlier := steps[edge.from]; earlier != nil && (edge.strength > strengthGuess || isGuessNeeded(earlier, current)) {
				current.predecessors = append(current.predecessors, earlier)
			}
		}
	}
	slices.SortStableFunc(created.bySendTime, func(first, second *step) int { return first.SendTime.Compare(second.SendTime) })
	slices.SortStableFunc(created.byReplyTime, compareReplyTimes)
	return created
}

// isGuessNeeded reports whether no trial can tell the order of two requests.
func isGuessNeeded(earlier, later *step) bool {
	if !later.statement.transaction.TakesSnapshot || !later.statement.isUndoable || !later.statement.isObserver {
		return !earlier.isEager
	}
	return mayOverlap(later.uncheckedReads, earlier.statement.writes)
}

func mayOverlap(reads, writes []protocol.Operation) bool {
	return slices.ContainsFunc(reads, func(read protocol.Operation) bool {
		return slices.ContainsFunc(writes, func(write protocol.Operation) bool { return protocol.MayOverlap(&read, &write) })
	})
}

// classifyStep decides whether the step at index can be undone, and whether it is tried as early as possible.
func (q *sequencer) classifyStep(ofConnection []*step, index int) {
	current := ofConnection[index]
	info := &current.statement
	keepsLocks := q.statements.WaitAtLock == "" && current.isBlocking && info.transaction.ID != 0 && !info.isFailed
	info.isObserver = info.isObserver && !keepsLocks
	if current.isEager = info.isObserver && len(info.snapshotReads) == 0; !info.transaction.TakesSnapshot {
		return
	}
	for earlier := current.previous; earlier != nil && earlier.statement.transaction.ID == info.transaction.ID; earlier = earlier.previous {
		current.transactionStart = slices.Insert(current.transactionStart, 0, earlier.effect)
		if earlier.statement.usesSequence || !earlier.statement.isUndoable && earlier.isBlocking || len(current.transactionStart) > maxRestartSize {
			info.isUndoable = false
			break
		}
	}
	var locked []protocol.Operation
	rest := ofConnection[index+1:]
	if end := slices.IndexFunc(rest, func(later *step) bool { return later.statement.transaction.ID != info.transaction.ID }); end >= 0 {
		rest = rest[:end]
	}
	mayCascade := len(rest) > 0 && slices.ContainsFunc(rest[len(rest)-1].statement.writes, func(write protocol.Operation) bool { return write.Extent == protocol.ExtentComponent })
	for _, later := range rest {
		// A query can be tried without the statements before it, unless they may have changed its rows.
		if later.statement.isObserver && !later.isBlocking && !later.statement.isFailed && !info.isFailed && len(later.statement.snapshotReads) > 0 &&
			len(current.laterQueries) < maxRestartSize && !mayOverlap(later.statement.snapshotReads, locked) {
			current.laterQueries = append(current.laterQueries, later.effect)
			continue
		}
		current.uncheckedReads, locked = append(current.uncheckedReads, later.statement.snapshotReads...), append(locked, later.statement.writes...)
		if !later.statement.isUndoable || later.isBlocking && mayCascade || len(locked) > maxRestartSize {
			locked = []protocol.Operation{{Extent: protocol.ExtentComponent}}
		}
	}
	current.isEager = info.isUndoable && info.isObserver && len(current.uncheckedReads) == 0
}

// forwardAll requires that the caller has counted it in activeCount.
func (q *sequencer) forwardAll() error {
	for q.admitSteps(); len(q.admitted) > 0; q.admitSteps() {
		var err error
		if next, isLastResort := q.selectStep(); isLastResort && q.waitingCount > 0 && (next.isWaiting || !next.statement.mayBeVictim()) {
			err = q.collectResult(nil)
		} else {
			err = q.forwardStep(next, isLastResort)
		}
		if err != nil {
			return err
		}
	}
	q.standIn.mutex.Lock()
	defer q.standIn.mutex.Unlock()
	q.standIn.activeCount--
	return nil
}

func (q *sequencer) admitSteps() {
	q.admitted = slices.DeleteFunc(q.admitted, func(current *step) bool { return current.isDone })
	for len(q.byReplyTime) > 0 && q.byReplyTime[0].isDone {
		q.byReplyTime = q.byReplyTime[1:]
	}
	var pending []*step
	for ; len(q.bySendTime) > 0 && (len(q.byReplyTime) == 0 || !q.bySendTime[0].SendTime.After(q.byReplyTime[0].getReplyTime())); q.bySendTime = q.bySendTime[1:] {
		pending = append(pending, q.bySendTime[0])
	}
	// An edge outranks the times, which come from different clocks.
	for len(pending) > 0 {
		current := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; current == nil || current.isAdmitted {
			continue
		}
		index, _ := slices.BinarySearchFunc(q.admitted, current, compareReplyTimes)
		current.isAdmitted, q.admitted = true, slices.Insert(q.admitted, index, current)
		pending = append(append(pending, current.previous), current.predecessors...)
	}
}

// selectStep returns the step to try next. isLastResort means that it has been tried on the current state, and that nothing better is left.
func (q *sequencer) selectStep() (next *step, isLastResort bool) {
	var first, ready, victim, unready *step
	for _, current := range q.admitted {
		if current.previous != nil && !current.previous.isDone {
			continue
		}
		switch first = cmp.Or(first, current); {
		case current.triedVersion == q.version && current.statement.mayBeVictim() && !current.isWaiting:
			victim = cmp.Or(victim, current)
		case current.triedVersion == q.version, current.isWaiting:
		case current.isEager, current.statement.isObserver && current.statement.transaction.TakesSnapshot && q.isReady(current):
			return current, false
		case ready == nil && q.isReady(current):
			ready = current
		default:
			unready = cmp.Or(unready, current)
		}
	}
	return cmp.Or(ready, victim, unready, first), ready == nil && (victim != nil || unready == nil)
}

// isReady reports whether each predecessor is done, or has failed its trial where inference put it.
func (q *sequencer) isReady(current *step) bool {
	return !slices.ContainsFunc(current.predecessors, func(earlier *step) bool {
		return !earlier.isDone && (earlier.triedVersion != q.version && !earlier.isWaiting || !q.isReady(earlier))
	})
}

func (q *sequencer) forwardStep(current *step, isLastResort bool) (err error) {
	attempt, info := &trial{current, q.standIn.lifetime, q.standIn.options.ReplyTimeout, q.statements}, &current.statement
	switch {
	case info.isUndoable && current.hasReply && !isLastResort:
		err = attempt.runTrial(q.statements.FailAtLock)
		// A statement that waits does not see the rows that commits add in the meantime, so it must wait here too.
		if errors.Is(err, errWouldWait) && info.isObserver && q.statements.WaitAtLock != "" {
			return q.startWaiting(current, false, func() error { return attempt.runTrial(q.statements.WaitAtLock) })
		}
		if err = q.finishStep(trialResult{current, err, false}); !current.isDone || !info.isFailed {
			return err
		}
	case info.mayBeVictim():
		err = q.finishStep(trialResult{current, cmp.Or(attempt.injectAbort(), errInjected), true})
	case info.mayWait && !isLastResort:
		return q.startWaiting(current, true, attempt.forwardOnce)
	default:
		err = q.finishStep(trialResult{current, attempt.forwardOnce(), true})
	}
	// The step may have released a lock.
	for timeout, count := time.After(wakeDelay), q.waitingCount; err == nil && count > 0 && q.waitingCount == count; count-- {
		err = q.collectResult(timeout)
	}
	return err
}

// startWaiting runs forward while other steps go on, unless it ends at once.
func (q *sequencer) startWaiting(current *step, isFinal bool, forward func() error) (err error) {
	current.isWaiting = true
	q.waitingCount++
	q.standIn.running.Go(func() {
		select {
		case q.results <- trialResult{current, forward(), isFinal}:
		case <-q.standIn.lifetime.Done():
		}
	})
	for timeout, count := time.After(lockWaitDelay), q.waitingCount; err == nil && current.isWaiting && q.waitingCount == count; count-- {
		err = q.collectResult(timeout)
	}
	return err
}

// collectResult finishes a step that has waited, unless timeout fires first.
func (q *sequencer) collectResult(timeout <-chan time.Time) error {
	select {
	case result := <-q.results:
		result.isWaiting = false
		q.waitingCount--
		err := q.finishStep(result)
		if !errors.Is(result.err, errWouldWait) { // it may have held a lock at which another trial failed
			q.version++
		}
		return err
	case <-timeout:
		return nil
	case <-q.standIn.lifetime.Done():
		return q.standIn.lifetime.Err()
	}
}

func (q *sequencer) finishStep(result trialResult) error {
	if _, isMismatch := errors.AsType[*mismatchError](result.err); isMismatch && !result.isFinal {
		result.triedVersion = q.version
		return nil
	}
	if result.isDone = true; !result.statement.isObserver || result.statement.isFailed {
		q.version++
	}
	if result.closesConnection {
		result.connection.closeSocket()
	}
	return q.standIn.completeEffect(result.effect, result.err)
}
