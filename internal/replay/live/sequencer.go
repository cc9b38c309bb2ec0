package live

import (
	"cmp"
	"errors"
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
// So only requests that overlapped in the recording can change their order, and only against a guess. For commits, see backtrack.go.

// pollInterval separates the checks of whether statements have reached their locks, and slowDelay is how long
// a statement of which that cannot be checked holds up the others.
const pollInterval, slowDelay = 500 * time.Microsecond, 20 * time.Millisecond

const checkpointTimeout = 2 * time.Minute

// errInjected is the result of a request whose recorded abort was imposed on the scratch service.
var errInjected = errors.New("the recorded abort was injected")

type trialResult struct {
	*step
	err     error
	isFinal bool // a mismatch has not been undone
}

// sequencer forwards the requests of one route.
type sequencer struct {
	standIn       *StandIn
	statements    *protocol.Trials
	steps         []*step // by the time of their sends
	stepsByEffect map[*effect]*step
	monitor       *trial           // see askMonitor
	results       chan trialResult // of the steps that have isWaiting
	// sessionCount is the number of sessions that the earlier passes opened.
	sessionCount int
	// catalogWaits apply to every pass; see addCatalogWait.
	catalogWaits []reversal
	// shownIDs has the generatedID of each step.
	shownIDs             map[generatedID]bool
	hasDelayedDisconnect bool
	pass
}

// pass is the state of one attempt to forward all steps.
type pass struct {
	// bySendTime has the steps that time has not admitted, and byReplyTime starts at the first answered one that is not done.
	bySendTime, byReplyTime []*step
	admitted                []*step // that are not done, by the time of their replies
	// version counts the requests that may have changed the state of the service, from 1.
	version int
	// waitingCount steps have isWaiting, of which waitingTrialCount can be undone.
	waitingCount, waitingTrialCount int
	doneCount                       int
	actions                         []action
	failedStep                      *step
	reservers                       []*step                       // since the last action
	uncertainSequences              map[string]*uncertainSequence // by table
}

func compareReplyTimes(first, second *step) int {
	return first.getReplyTime().Compare(second.getReplyTime())
}

// runPass requires that the scratch database is in its initial state.
func (q *sequencer) runPass(planned alternative) error {
	q.pass = pass{bySendTime: q.steps, version: 1, uncertainSequences: map[string]*uncertainSequence{}}
	for _, current := range q.steps {
		if current.passState = (passState{}); current.hasReply {
			q.byReplyTime = append(q.byReplyTime, current)
		}
	}
	slices.SortStableFunc(q.byReplyTime, compareReplyTimes)
	for _, pair := range slices.Concat(q.catalogWaits, planned.reversals) {
		if pair.second == nil && pair.first.unknown != nil {
			pair.first.invertsWithholding = true
		} else if pair.second == nil {
			pair.first.invertsReservation = true
		} else if pair.spansSecond {
			pair.second.spannedBy = pair.first
		} else {
			pair.first.isAdvanced, pair.second.deferredTo = true, append(pair.second.deferredTo, pair.first)
		}
	}
	err := q.repeatActions(planned.prefix)
	for q.admitSteps(); err == nil && len(q.admitted) > 0; q.admitSteps() {
		if next, isLastResort := q.selectStep(); isLastResort && q.waitingCount > 0 && (next.isWaiting || !next.statement.mayBeVictim()) {
			err = q.collectResult(nil)
		} else {
			err = q.runAction(action{step: next, isLastResort: isLastResort})
		}
	}
	return err
}

// repeatActions forwards and compares each request again. It stops at one that has to be undone this time.
func (q *sequencer) repeatActions(actions []action) error {
	for _, repeated := range actions {
		for repeated.isWaiting || repeated.previous != nil && repeated.previous.isWaiting || q.waitingTrialCount > repeated.waitingTrialCount {
			if err := q.collectResult(nil); err != nil {
				return err
			}
		}
		if repeated.previous != nil && !repeated.previous.isDone {
			break
		}
		if repeated.isDone {
			continue
		}
		for _, insert := range repeated.reservers {
			if err := q.reserveIDs(insert); err != nil {
				return err
			}
		}
		if err := q.runAction(repeated); err != nil || !repeated.isDone && !repeated.isWaiting {
			return err
		}
	}
	return nil
}

// runAction appends next to q.actions unless it is undone.
func (q *sequencer) runAction(next action) (err error) {
	next.version, next.waitingTrialCount = q.version, q.waitingTrialCount
	if early := next.spannedBy; early != nil && !early.isDone && !early.isWaiting && !early.isUncommitted && early.previous != nil && early.previous.isDone {
		if err := q.useReservations(early, q.newTrial(early).executeUncommitted); err != nil {
			return err
		}
	}
	if early := next.spannedBy; next.drawsIDAfter(early) && !early.isDone && !early.isUncommitted {
		next.spannedBy = nil // so that it waits for the whole statement
		return nil
	}
	if next.unknown != nil {
		q.decideWithholding(next.step)
	}
	if err := q.prepareSequences(next.step); err != nil {
		return err
	}
	if next.isUncommitted {
		if err = q.finishStep(trialResult{next.step, q.newTrial(next.step).keepRequest(), true}); err == nil {
			err = q.settleTrials()
		}
		next.hasWaited = true
	} else if next.isPlain && q.waitingCount == 0 {
		err = q.finishStep(trialResult{next.step, q.useReservations(next.step, q.newTrial(next.step).forwardOnce), true})
	} else {
		next.hasWaited = false
		err = q.forwardStep(next.step, next.isLastResort)
	}
	if next.isDone || next.isWaiting {
		next.isPlain = !next.hasWaited && !next.statement.isFailed && !next.statement.isCanceled
		next.reservers, q.reservers = q.reservers, nil
		q.actions = append(q.actions, next)
	}
	return err
}

func (q *sequencer) admitSteps() {
	for len(q.byReplyTime) > 0 && q.byReplyTime[0].isDone {
		q.byReplyTime = q.byReplyTime[1:]
	}
	var pending []*step
	for ; len(q.bySendTime) > 0 && (len(q.byReplyTime) == 0 || !q.bySendTime[0].SendTime.After(q.byReplyTime[0].getReplyTime())); q.bySendTime = q.bySendTime[1:] {
		pending = append(pending, q.bySendTime[0])
	}
	// An edge outranks the times, unless it is a guess and they come from one clock.
	for len(pending) > 0 {
		current := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; current == nil || current.isAdmitted || current.isDone {
			continue
		}
		index, _ := slices.BinarySearchFunc(q.admitted, current, compareReplyTimes)
		current.isAdmitted, q.admitted = true, slices.Insert(q.admitted, index, current)
		pending = append(append(append(pending, current.previous), current.required...), current.requiredToEnd...)
		for _, earlier := range current.predecessors {
			if !q.standIn.hasSameClock(earlier.effect, current.effect) {
				pending = append(pending, earlier)
			}
		}
	}
	q.admitted = slices.DeleteFunc(q.admitted, func(current *step) bool { return current.isDone })
}

// selectStep returns the step to try next. isLastResort means that it has been tried on the current state, and that nothing better is left.
func (q *sequencer) selectStep() (next *step, isLastResort bool) {
	var first, ready, victim, unready, deferred *step
	isLockAwaited := false // by a step with an earlier reply, which should get it first
	for _, current := range q.admitted {
		if current.previous != nil && !current.previous.isDone || slices.ContainsFunc(current.required, func(earlier *step) bool { return !earlier.isDone && !current.drawsIDAfter(earlier) }) {
			continue
		}
		if slices.ContainsFunc(current.deferredTo, func(earlier *step) bool { return !earlier.isDone && !earlier.isWaiting }) {
			deferred = cmp.Or(deferred, current)
			continue
		}
		if first == nil || first.isPremature() && !current.isPremature() {
			first = current
		}
		switch {
		case current.triedVersion == q.version && current.statement.mayBeVictim() && !current.isWaiting && !current.isPremature():
			victim = cmp.Or(victim, current)
		case current.triedVersion == q.version, current.isWaiting:
			isLockAwaited = isLockAwaited || current.wouldWait && !current.statement.isObserver
		case current.isEager && !current.isUncommitted, current.statement.isObserver && current.statement.transaction.TakesSnapshot && q.isReady(current):
			return current, false
		case ready == nil && (victim == nil && !isLockAwaited || !current.statement.mayWait) && q.isReady(current):
			ready = current
		default:
			unready = cmp.Or(unready, current)
		}
	}
	if first == nil { // the reversals form a cycle
		deferred.deferredTo = nil
		return q.selectStep()
	}
	return cmp.Or(ready, victim, unready, first), ready == nil && (victim != nil || unready == nil)
}

// isReady reports whether each predecessor is done, or has failed its trial where inference put it.
// A snapshot also waits for the commits of rows that its transaction locks.
func (q *sequencer) isReady(current *step) bool {
	if len(current.lockedRows) > 0 && slices.ContainsFunc(q.admitted, func(commit *step) bool {
		return commit.statement.transaction.IsCommitted && commit.connection != current.connection && !commit.isDone && commit.previous != nil && commit.previous.isDone &&
			slices.ContainsFunc(commit.statement.writes, func(write protocol.Operation) bool {
				return write.Kind != protocol.KindUnlock && current.lockedRows[formatRow(write)]
			})
	}) {
		return false
	}
	return !slices.ContainsFunc(current.predecessors, func(earlier *step) bool {
		return !earlier.isDone && !current.drawsIDAfter(earlier) && !slices.Contains(earlier.deferredTo, current) &&
			(earlier.triedVersion != q.version && !earlier.isWaiting || !q.isReady(earlier))
	})
}

func (q *sequencer) forwardStep(current *step, isLastResort bool) (err error) {
	attempt, info := q.newTrial(current), &current.statement
	if isLastResort && !info.mayBeVictim() {
		if closing := q.findKilledSession(current); closing != nil {
			return q.runAction(action{step: closing})
		}
	}
	switch {
	case info.isCanceled && info.mayLeaveEffect:
		err = q.finishStep(trialResult{current, &mismatchError{actual: "the statement is not executed, since the part of it that preceded its cancellation is unknown"}, true})
	case info.isCanceled: // the scratch service ignores the cancellation, which has the key of the recorded session
		err = q.finishStep(trialResult{current, attempt.injectCancellation(), true})
	case info.isUndoable && current.hasReply && !isLastResort:
		err = q.runFirstTrial(attempt)
		// A statement that waits does not see the rows that commits add in the meantime, so it must wait here too.
		if errors.Is(err, errWouldWait) && (info.isObserver || current.isEager || current.isAdvanced) && q.statements.WaitAtLock != "" {
			return q.useReservations(current, func() error {
				return q.startWaiting(current, false, func() error { return attempt.runTrial(q.statements.WaitAtLock) })
			})
		}
		if _, isMismatch := errors.AsType[*mismatchError](err); isMismatch && info.usesSequence && info.mayBeVictim() && !attempt.isPremature { // another trial would use up another ID
			err = cmp.Or(attempt.injectAbort(), errInjected)
		}
		if err = q.finishStep(trialResult{current, err, false}); !current.isDone || !info.isFailed {
			return err
		}
	// Which of several rows a statement meets first depends on where the server has stored them.
	case info.mayBeVictim(), current.wouldWait && info.rejection == protocol.RejectionSerialization && info.hasSeveralRows():
		err = q.finishStep(trialResult{current, cmp.Or(attempt.injectAbort(), errInjected), true})
	case current.wouldWait: // only a session that has just been closed can still release the lock
		time.Sleep(slowDelay)
		err = q.finishStep(trialResult{current, q.runFirstTrial(attempt), true})
	case (info.mayWait || current.catalogHolder != nil) && !isLastResort:
		return q.startWaiting(current, true, attempt.forwardOnce)
	default:
		err = q.finishStep(trialResult{current, q.useReservations(current, attempt.forwardOnce), true})
	}
	if err != nil {
		return err
	}
	return q.settleTrials() // the step may have released a lock
}

// settleTrials returns when each waiting trial has either ended or reached a lock.
func (q *sequencer) settleTrials() error {
	return q.awaitLockWaiters(func() (int, bool) { return q.waitingTrialCount, q.waitingTrialCount > 0 })
}

// awaitLockWaiters returns when count sessions wait for a lock, or isNeeded is false.
func (q *sequencer) awaitLockWaiters(getTarget func() (count int, isNeeded bool)) error {
	for count, isNeeded := getTarget(); isNeeded; count, isNeeded = getTarget() {
		waiters, err := q.askMonitor(q.statements.CountWaiters, q.standIn.options.ReplyTimeout)
		if err != nil || q.statements.CountRows(waiters.content) >= count {
			return err
		}
		if err := q.collectResult(time.After(pollInterval)); err != nil {
			return err
		}
	}
	return nil
}

// askMonitor executes a statement in a session of the sequencer's own, which it opens like the first recorded one.
func (q *sequencer) askMonitor(text string, timeout time.Duration) (*scratchReply, error) {
	if q.monitor == nil {
		index := slices.IndexFunc(q.steps, func(current *step) bool {
			_, isStartup := q.statements.ParseStartup(current.Sent)
			return isStartup && !current.statement.isFailed
		})
		if index < 0 {
			return nil, errors.New("the recording does not have the start of any session with the database")
		}
		opening := q.steps[index]
		connection := &scratchConnection{route: opening.connection.route, protocol: opening.connection.protocol, adapter: opening.connection.adapter}
		q.monitor = q.newTrial(&step{effect: &effect{connection: connection, summary: "a statement of the replay's own"}})
		if err := q.monitor.forwardCopy(opening.effect); err != nil {
			return nil, q.monitor.describeFailure(err)
		}
	}
	q.monitor.replyTimeout = timeout
	if err := q.monitor.runStatements([]string{text}); err != nil {
		return nil, err
	}
	return &q.monitor.connection.replies[0], nil
}

func (q *sequencer) closeMonitor() {
	if q.monitor != nil {
		q.monitor.connection.closeSocket()
		q.monitor = nil
	}
}

func (q *sequencer) newTrial(current *step) *trial {
	return &trial{current, q.standIn.lifetime, q.standIn.options.ReplyTimeout, q.statements, current.isPremature(), false}
}

// startWaiting runs forward while other steps go on, unless it ends at once.
func (q *sequencer) startWaiting(current *step, isFinal bool, forward func() error) (err error) {
	current.isWaiting, current.hasWaited = true, true
	q.waitingCount++
	q.standIn.running.Go(func() {
		select {
		case q.results <- trialResult{current, forward(), isFinal}:
		case <-q.standIn.lifetime.Done():
		}
	})
	if !isFinal {
		q.waitingTrialCount++
		return q.settleTrials()
	}
	if current.catalogHolder != nil {
		return q.awaitLockWaiters(func() (int, bool) { return q.waitingCount, current.isWaiting })
	}
	for timeout, count := time.After(slowDelay), q.waitingCount; err == nil && current.isWaiting && q.waitingCount == count; count-- {
		err = q.collectResult(timeout)
	}
	return err
}

// collectResult finishes a step that has waited, unless timeout fires first.
func (q *sequencer) collectResult(timeout <-chan time.Time) error {
	select {
	case result := <-q.results:
		result.isWaiting = false
		if q.waitingCount--; !result.isFinal {
			q.waitingTrialCount--
		}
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
	if mismatch, isMismatch := errors.AsType[*mismatchError](result.err); isMismatch && !result.isFinal && !mismatch.isIrreversible {
		if result.triedVersion, result.wouldWait = q.version, errors.Is(result.err, errWouldWait); !result.wouldWait {
			result.mismatchVersions = append(result.mismatchVersions, q.version)
		}
		return nil
	}
	err := result.err
	if (err == nil || errors.Is(err, errInjected)) && result.isPremature() {
		err = errPremature
	}
	if _, isMismatch := errors.AsType[*mismatchError](err); isMismatch || !result.isSnapshot {
		if result.closesConnection {
			result.connection.closeSocket()
		}
		err = q.standIn.completeEffect(result.effect, err)
	}
	if err != nil {
		q.failedStep = result.step
		return err
	}
	q.confirmIDs(result.step)
	if q.doneCount++; !result.statement.isObserver || result.statement.isFailed {
		q.version++
	}
	result.isDone, result.doneIndex = true, q.doneCount
	return nil
}
