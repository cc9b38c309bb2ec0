package live

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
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
// Only requests that overlapped in the recording can so change places. A commit is never undone.

const (
	// lockWaitDelay is the time that a statement gets to reach its lock.
	lockWaitDelay = 20 * time.Millisecond
	// maxRestartSize bounds the requests that are repeated or tried in advance for the sake of one snapshot.
	maxRestartSize = 64
)

// step is the state of one request in a sequencer.
type step struct {
	*effect
	previous     *step // of its connection
	predecessors []*step
	// transactionStart and snapshotReads are the earlier requests of its transaction and the later queries, if it takes the snapshot.
	transactionStart, snapshotReads []*effect
	isEager, isAdmitted, isDone     bool
	// triedVersion is the sequencer's version at the last trial, and wouldWait says whether that met a lock.
	triedVersion int
	wouldWait    bool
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
	created := &sequencer{standIn: standIn, statements: effects[0].connection.protocol.Trials, version: 1}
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
	for _, current := range created.bySendTime {
		for _, successor := range current.successors {
			if later := steps[successor]; later != nil && later.previous != current {
				later.predecessors = append(later.predecessors, current)
			}
		}
	}
	for _, ofConnection := range byConnection {
		for index := range ofConnection {
			created.classifyStep(ofConnection, index)
		}
	}
	slices.SortStableFunc(created.bySendTime, func(first, second *step) int { return first.SendTime.Compare(second.SendTime) })
	slices.SortStableFunc(created.byReplyTime, compareReplyTimes)
	return created
}

// classifyStep decides whether the step at index can be undone, and whether it is tried as early as possible.
func (q *sequencer) classifyStep(ofConnection []*step, index int) {
	current := ofConnection[index]
	info := &current.statement
	if current.isEager = info.isObserver && !info.usesSnapshot; !info.transaction.TakesSnapshot {
		return
	}
	for earlier := current.previous; earlier != nil && earlier.statement.transaction.ID == info.transaction.ID; earlier = earlier.previous {
		current.transactionStart = slices.Insert(current.transactionStart, 0, earlier.effect)
		if earlier.statement.usesSequence || !earlier.statement.isUndoable && len(earlier.writes) > 0 || len(current.transactionStart) > maxRestartSize {
			info.isUndoable = false
			break
		}
	}
	// The snapshot may be taken as soon as it gives the recorded replies, if all of them can be compared at once.
	isChecked, hasWritten := true, !info.isObserver
	for _, later := range ofConnection[index+1:] {
		if later.statement.transaction.ID != info.transaction.ID {
			break
		}
		switch isQuery := later.statement.isObserver && !later.isBlocking && later.statement.rejection == protocol.RejectionNone && !later.statement.isFailed; {
		case isQuery && !hasWritten && len(current.snapshotReads) < maxRestartSize:
			current.snapshotReads = append(current.snapshotReads, later.effect)
		case later.statement.usesSnapshot, later.isBlocking && q.statements.WaitAtLock != "":
			isChecked = false
			fallthrough
		default:
			hasWritten = hasWritten || later.isBlocking
		}
	}
	isRefused := info.rejection != protocol.RejectionNone && info.isFailed
	if info.transaction.Isolation == protocol.IsolationSerializable { // an early read could change which transaction fails
		current.snapshotReads, isChecked = nil, false
	}
	current.isEager = info.isUndoable && info.isObserver && (isChecked || isRefused)
}

// forwardAll requires that the caller has counted it in activeCount.
func (q *sequencer) forwardAll() error {
	for q.admitSteps(); len(q.admitted) > 0; q.admitSteps() {
		next, isLastResort := q.selectStep()
		if err := q.forwardStep(next, isLastResort); err != nil {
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

// selectStep returns the step to try next. isLastResort means that every candidate has been tried on the current state.
func (q *sequencer) selectStep() (next *step, isLastResort bool) {
	var first, ready, unready *step
	for _, current := range q.admitted {
		if current.previous != nil && !current.previous.isDone {
			continue
		}
		switch first = cmp.Or(first, current); {
		case current.triedVersion == q.version:
		case current.isEager:
			return current, false
		case ready == nil && q.isReady(current):
			ready = current
		default:
			unready = cmp.Or(unready, current)
		}
	}
	return cmp.Or(ready, unready, first), ready == nil && unready == nil
}

// isReady reports whether each predecessor is done, or has failed its trial where inference put it.
func (q *sequencer) isReady(current *step) bool {
	return !slices.ContainsFunc(current.predecessors, func(earlier *step) bool {
		return !earlier.isDone && (earlier.triedVersion != q.version || !q.isReady(earlier))
	})
}

func (q *sequencer) forwardStep(current *step, isLastResort bool) error {
	if current.statement.isUndoable && current.hasReply && !isLastResort {
		return q.finishTrial(current, q.newTrial(current).runTrial(q.statements.FailAtLock))
	}
	// A statement that has waited for a commit may not see all of it, so those that waited in the recording wait here too.
	var running sync.WaitGroup
	waiters := q.listWaiters(current)
	results := make([]error, len(waiters))
	for index, waiter := range waiters {
		running.Go(func() { results[index] = q.newTrial(waiter).runTrial(q.statements.WaitAtLock) })
	}
	if len(waiters) > 0 {
		time.Sleep(lockWaitDelay)
	}
	err := q.standIn.applyEffect(current.effect)
	running.Wait()
	current.isDone = true
	q.version++
	for index, waiter := range waiters {
		if err == nil {
			err = q.finishTrial(waiter, results[index])
			waiter.triedVersion = 0
		}
	}
	return err
}

// listWaiters returns the refused statements that may have waited for a commit.
func (q *sequencer) listWaiters(commit *step) (waiters []*step) {
	if q.statements.WaitAtLock == "" || len(commit.writes) == 0 {
		return nil
	}
	for _, current := range q.admitted {
		rejection := current.statement.rejection
		if current != commit && current.wouldWait && (rejection == protocol.RejectionCondition || rejection == protocol.RejectionSerialization) &&
			(slices.Contains(current.predecessors, commit) || slices.Contains(commit.predecessors, current)) {
			waiters = append(waiters, current)
		}
	}
	return waiters
}

func (q *sequencer) newTrial(current *step) *trial {
	return &trial{current, q.standIn.lifetime, q.standIn.options.ReplyTimeout, q.statements}
}

// finishTrial takes the result of runTrial.
func (q *sequencer) finishTrial(current *step, err error) error {
	if _, isMismatch := errors.AsType[*mismatchError](err); isMismatch {
		current.triedVersion, current.wouldWait = q.version, errors.Is(err, errWouldWait)
		return nil
	}
	if err != nil {
		return err
	}
	if current.isDone = true; !current.statement.isObserver || current.statement.isFailed {
		q.version++
	}
	if current.closesConnection {
		current.connection.closeSocket()
	}
	return q.standIn.completeEffect(current.effect, nil)
}
