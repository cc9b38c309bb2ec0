package live

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/replay"
)

// Two commits in the wrong order show only at a later read, and a commit cannot be undone. So the sequencer takes a
// checkpoint of the scratch database before the first request. After a divergence it restores that, repeats the pass up to
// a pair of overlapping requests that bear on the divergence, and continues with that pair reversed. A replay is
// reproduced only if one pass, from the checkpoint to the end, has got every reply.

const (
	// maxFailedPassCount bounds the passes in a row that get no further than an earlier one.
	maxFailedPassCount = 32
	// After a divergence, the latest maxSuspectCount steps that overlap the failed one are examined, and then up to
	// maxSourceCount in all that may have supplied a value to it.
	maxSuspectCount, maxSourceCount = 48, 512
	// suspectsPerCost more recent suspects add 1 to the cost of a pair.
	suspectsPerCost = 6
	// staleAlternativeDistance is the progress, in requests, after which the alternatives of an earlier divergence are dropped.
	staleAlternativeDistance = 100
)

// The costs of an alternative, in addition to 1 for every two more recent suspects that conflict with another.
const (
	costUnsureOverlap  = 3  // for each pair of footprints that overlap only because nothing rules it out
	costNoConflict     = 6  // they may use one row, but neither changes a column that the other uses
	costHiddenOverlap  = 10 // only a cascade, a trigger or a lock of a gap can make them overlap
	costAgainstReplies = 3  // the reversed order is not that of the recorded replies
	costSpan           = 2  // one statement is executed before another and committed after it
	costKnownMismatch  = 6  // a trial has shown that the reply differs at the earlier point too
	costRecordedValue  = -6 // the write of the recorded value then comes last
	costFurtherPair    = 12 // it builds on a pass that made no progress
)

// action is a call of forwardStep that was not undone.
type action struct {
	*step
	isLastResort bool
	// isPlain means that the request matched at once, so that it can be repeated without a trial.
	isPlain bool
	// version is that of the state on which it was forwarded.
	version int
	// waitingTrialCount trials were in progress then. Any other had timed out and released its locks.
	waitingTrialCount int
	// reservers have reserved IDs since the previous action.
	reservers []*step
}

// reversal says that first is forwarded before second. If spansSecond, first is a statement outside
// a transaction that is only executed before second, and committed in its own turn.
// Without a second, the guess is inverted whether first has reserved IDs or, if it is an unknown write, was executed.
type reversal struct {
	first, second *step
	spansSecond   bool
}

// alternative describes a pass.
type alternative struct {
	prefix    []action
	reversals []reversal
	cost      int
	// remainingCount is the number of requests that the pass from which it derives left.
	remainingCount int
}

// searchOrder requires that the caller has counted it in activeCount.
func (q *sequencer) searchOrder() error {
	defer q.closeMonitor()
	checkpointErr := q.createCheckpoint()
	var furthest *replay.Divergence
	queue, leastRemainingCount := []alternative{{}}, len(q.steps)+1
	for failedCount := 0; ; failedCount++ {
		current := queue[0]
		err := q.runPass(current)
		divergence, isDivergence := errors.AsType[*replay.Divergence](err)
		if err == nil {
			if checkpointErr == nil {
				err = q.probeIDs(current)
			}
			q.standIn.finishSequencer(q.countReversedEdges())
			if err != nil {
				return err
			}
			return q.checkIDs()
		}
		if !isDivergence {
			return err
		}
		if current.cost += costFurtherPair; len(q.byReplyTime) < leastRemainingCount {
			furthest, leastRemainingCount, failedCount = divergence, len(q.byReplyTime), 0
			current.cost -= 3 * costFurtherPair
		}
		queue = slices.Concat(queue[1:], q.listWithholdingAlternatives(current), q.listAlternatives(current), q.listIDAlternatives(current))
		queue = slices.DeleteFunc(queue, func(queued alternative) bool {
			return queued.remainingCount > leastRemainingCount+staleAlternativeDistance
		})
		slices.SortStableFunc(queue, func(first, second alternative) int { return cmp.Compare(first.cost, second.cost) })
		if len(queue) == 0 || failedCount == maxFailedPassCount {
			return furthest
		}
		if checkpointErr == nil {
			checkpointErr = q.restoreCheckpoint()
		}
		if checkpointErr != nil {
			furthest.Reason += "; no other order was tried: " + checkpointErr.Error()
			return furthest
		}
		q.standIn.countRestart()
	}
}

func (q *sequencer) createCheckpoint() error {
	databases := map[string]bool{}
	for _, current := range q.steps {
		if database, isStartup := q.statements.ParseStartup(current.Sent); isStartup && !current.statement.isFailed {
			databases[database] = true
		}
	}
	if len(databases) != 1 {
		return fmt.Errorf("the scripts connected to %d databases, and a checkpoint covers one", len(databases))
	}
	return q.runCheckpointStatement("copy", q.statements.CreateCheckpoint)
}

// restoreCheckpoint first ends all sessions. A statement that waits for a lock ends once the holder's session has.
func (q *sequencer) restoreCheckpoint() error {
	connections, sessions := map[*scratchConnection]bool{}, map[*scratchConnection]bool{}
	for _, current := range q.steps {
		connections[current.connection] = connections[current.connection] || current.isWaiting
		if _, isStartup := q.statements.ParseStartup(current.Sent); isStartup && current.isDone && !current.statement.isFailed {
			sessions[current.connection] = true
		}
	}
	q.sessionCount += len(sessions)
	var closing sync.WaitGroup
	defer closing.Wait()
	closeConnection := func(connection *scratchConnection) {
		closing.Go(func() { connection.awaitClose(q.standIn.options.ReplyTimeout) })
	}
	for connection, isWaiting := range connections {
		if !isWaiting {
			closeConnection(connection)
		}
	}
	for ; q.waitingCount > 0; q.waitingCount-- {
		select {
		case result := <-q.results:
			closeConnection(result.connection)
		case <-q.standIn.lifetime.Done():
			return q.standIn.lifetime.Err()
		}
	}
	closing.Wait()
	return q.runCheckpointStatement("restore", q.statements.FormatRestore(q.sessionCount))
}

func (q *sequencer) runCheckpointStatement(verb, text string) error {
	reply, err := q.askMonitor(text, checkpointTimeout)
	if err != nil {
		q.closeMonitor()
	} else if q.statements.IsError(reply.content) {
		err = errors.New(reply.summary.Received)
	}
	if err != nil {
		return fmt.Errorf("%s the scratch database: %w", verb, err)
	}
	return nil
}

// suspect is an action that may have caused a divergence.
type suspect struct {
	*step
	actionIndex, cost int
}

// listSuspects returns the failed step, and then the latest steps that may have changed or locked what it uses.
// snapshot is the step at which it read.
func (q *sequencer) listSuspects() (suspects []suspect, snapshot *step) {
	failed := q.failedStep
	snapshot = failed
	// A reply that differed before the lock was taken shows that the lock is not the cause.
	isBlocked := failed.wouldWait && len(failed.mismatchVersions) == 0 && failed.statement.rejection != protocol.RejectionSerialization
	for earlier := failed; earlier != nil && !isBlocked && earlier.statement.transaction.ID == failed.statement.transaction.ID; earlier = earlier.previous {
		if earlier.statement.transaction.TakesSnapshot {
			snapshot = earlier
		}
	}
	if suspects = []suspect{{failed, len(q.actions), 0}}; snapshot != failed && (len(failed.statement.snapshotReads) > 0 || q.statements.TakeSnapshot != "") {
		suspects[0].cost = 2 * costUnsureOverlap
	}
	snapshotIndex := len(q.actions)
	if index := slices.IndexFunc(q.actions, func(earlier action) bool { return earlier.step == snapshot }); index >= 0 {
		snapshotIndex = index
	}
	hasEnded := map[*scratchConnection]bool{} // the transaction of the connection's current action has ended
	isConfirmed := map[cell]bool{}            // a later action has read its recorded value
	for index, earlier := range slices.Backward(q.actions) {
		info := &earlier.statement
		for _, read := range info.footprints {
			if read.Kind == protocol.KindRead && read.Value.State == protocol.StateKnown && !read.IsSnapshotRead && info.isObserver && index < snapshotIndex {
				isConfirmed[getCell(&read)] = true
			}
		}
		hasEnded[earlier.connection] = hasEnded[earlier.connection] || info.transaction.IsCommitted || info.transaction.IsAborted || info.transaction.ID == 0
		cost := rateConflict(failed, earlier.step)
		switch {
		case earlier.step == failed:
			suspects[0].actionIndex = index
		case earlier.step == snapshot:
			suspects = append(suspects, suspect{earlier.step, index, 0})
		// A statement that has waited keeps the lock of a row that no longer matches.
		case info.isObserver && !info.isFailed && (!isBlocked || !earlier.hasWaited || hasEnded[earlier.connection]), len(info.footprints) == 0, len(suspects) > maxSourceCount:
		case len(suspects) > maxSuspectCount:
			if !isBlocked && mayHaveSupplied(earlier.step, failed, isConfirmed) {
				suspects = append(suspects, suspect{earlier.step, index, cost})
			}
		case isBlocked && !hasEnded[earlier.connection]: // it may hold the lock
			suspects = append(suspects, suspect{earlier.step, index, cost/2 - 2*costUnsureOverlap})
		case failed.wouldWait && !hasEnded[earlier.connection] && cost < costHiddenOverlap:
			suspects = append(suspects, suspect{earlier.step, index, cost - costUnsureOverlap})
		case earlier.overlapsEffect(snapshot.effect), mayHaveSupplied(earlier.step, failed, isConfirmed):
			suspects = append(suspects, suspect{earlier.step, index, cost})
		case cost < costHiddenOverlap:
			suspects = append(suspects, suspect{earlier.step, index, max(cost, costNoConflict)})
		}
	}
	return suspects, snapshot
}

// hasConflict reports whether one operation changes or locks what the other uses. A change of a column leaves a row's existence as it was.
func hasConflict(first, second *protocol.Operation) bool {
	changes := func(write, other *protocol.Operation) bool {
		isHypothetical := write.IsIndirect && write.Extent != protocol.ExtentDescendants && write.Extent != protocol.ExtentComponent // a trigger's write to the same row
		return write.Kind.IsMutation() && !isHypothetical && (len(write.Field) == 0 || len(other.Field) > 0 || other.IsWide())
	}
	return (changes(first, second) || changes(second, first)) && protocol.MayOverlap(first, second)
}

func selectsByColumn(operation *protocol.Operation, column []byte) bool {
	return slices.ContainsFunc(operation.Constraints, func(constraint protocol.Constraint) bool { return constraint.Column == string(column) })
}

// rateConflict returns a cost of 0 if the steps conflict on a row that both name, or one changes a column by which the other selects.
func rateConflict(first, second *step) int {
	cost := costHiddenOverlap
	for index := range first.statement.footprints {
		for otherIndex := range second.statement.footprints {
			switch one, other := &first.statement.footprints[index], &second.statement.footprints[otherIndex]; {
			case !protocol.MayOverlap(one, other):
			case !hasConflict(one, other):
				cost = min(cost, costNoConflict)
			case !one.IsWide() && one.KeyColumns == other.KeyColumns && slices.Equal(one.Key, other.Key), selectsByColumn(one, other.Field), selectsByColumn(other, one.Field):
				return 0
			default:
				cost = costUnsureOverlap
			}
		}
	}
	return cost
}

// cell names a column of a row.
type cell struct{ row, keyColumns, field string }

func getCell(operation *protocol.Operation) cell {
	return cell{formatRow(*operation), operation.KeyColumns, string(operation.Field)}
}

// mayHaveSupplied reports whether the failed step may have read a value of the writer that no step in between has confirmed.
func mayHaveSupplied(writer, failed *step, isConfirmed map[cell]bool) bool {
	return slices.ContainsFunc(writer.statement.footprints, func(write protocol.Operation) bool {
		return write.Kind.IsMutation() && (write.IsWide() || !isConfirmed[getCell(&write)]) &&
			slices.ContainsFunc(failed.statement.footprints, func(read protocol.Operation) bool { return hasConflict(&write, &read) })
	})
}

// overwritesRecordedValue reports whether source wrote a value that reader got in the recording, and overwriter another to the same cell.
func overwritesRecordedValue(overwriter, source, reader *step) bool {
	hasWrite := func(writer *step, read *protocol.Operation, isSameValue bool) bool {
		return slices.ContainsFunc(writer.statement.writes, func(write protocol.Operation) bool {
			return len(write.Field) > 0 && protocol.MayOverlap(&write, read) && bytes.Equal(write.Value.Bytes, read.Value.Bytes) == isSameValue
		})
	}
	return slices.ContainsFunc(reader.statement.footprints, func(read protocol.Operation) bool {
		return read.Kind == protocol.KindRead && read.Value.State == protocol.StateKnown && hasWrite(source, &read, true) && hasWrite(overwriter, &read, false)
	})
}

// ratePair returns the cost of reversing two suspects, by how likely their order is to matter to the failed step.
func (q *sequencer) ratePair(first, second suspect, snapshot *step) (cost int) {
	if cost = first.cost + second.cost; compareReplyTimes(first.step, second.step) > 0 {
		cost += costAgainstReplies
	}
	if overwritesRecordedValue(first.step, second.step, q.failedStep) {
		cost += costRecordedValue
	}
	if second.step == snapshot {
		first, second = second, first
	}
	switch {
	case first.step == snapshot && (second.statement.isPublishing() || snapshot.wouldWait), first.step == q.failedStep && first.wouldWait:
		return cost - costAgainstReplies
	case first.step == snapshot:
		return cost + costHiddenOverlap
	case first.step != q.failedStep && first.statement.isPublishing() != second.statement.isPublishing():
		cost += costUnsureOverlap
	}
	return cost + rateConflict(first.step, second.step)
}

// listAlternatives returns a pass for each pair of suspects that overlapped and that only a guess, if anything, orders.
func (q *sequencer) listAlternatives(parent alternative) (alternatives []alternative) {
	suspects, snapshot := q.listSuspects()
	rank := 0
	for index, later := range suspects {
		hasConflictingPair := false
		for _, earlier := range suspects[index+1:] {
			first, second := later, earlier
			if first.actionIndex < second.actionIndex { // the failed step had begun to wait
				first, second = second, first
			}
			if first.connection == second.connection || !first.overlapsEffect(second.effect) || slices.Contains(first.required, second.step) ||
				slices.Contains(second.deferredTo, first.step) || slices.Contains(first.deferredTo, second.step) || second.spannedBy == first.step {
				continue
			}
			hasConflictingPair = hasConflictingPair || max(first.cost, second.cost, rateConflict(first.step, second.step)) < costNoConflict
			cost := parent.cost + q.ratePair(first, second, snapshot)
			if first.step != snapshot && second.step != snapshot {
				cost += rank/2 + min(index, maxSuspectCount)/suspectsPerCost
			}
			if slices.Contains(first.mismatchVersions, q.actions[second.actionIndex].version) {
				cost += costKnownMismatch
			}
			prefix, spans := q.actions[:second.actionIndex], q.listSequenceReversals(second)
			for len(spans) > 0 && len(prefix) > 0 && compareReplyTimes(prefix[len(prefix)-1].step, spans[0].second) > 0 { // it went early only because the next ID had to wait
				prefix = prefix[:len(prefix)-1]
			}
			addAlternative := func(cost int, reversals ...reversal) {
				alternatives = append(alternatives, alternative{prefix, slices.Concat(parent.reversals, spans, reversals), cost, len(q.byReplyTime)})
			}
			if addAlternative(cost, reversal{first: first.step, second: second.step}); first.step == q.failedStep && q.maySpan(first.step, second) {
				addAlternative(cost+costSpan, q.listSpanReversals(first.step, second)...)
			}
		}
		if hasConflictingPair {
			rank++
		}
	}
	return alternatives
}

// maySpan reports whether statement may have chosen its rows before the commit of other, and have committed after it.
func (q *sequencer) maySpan(statement *step, other suspect) bool {
	info := &statement.statement
	return q.statements.WaitAtLock != "" && info.transaction.ID == 0 && info.isUndoable && !info.isObserver && !info.isFailed && info.hasSeveralRows() && other.statement.isPublishing() && other.cost < costNoConflict
}

// listSequenceReversals lets a statement that is put off still draw its ID before the next user of its sequence.
func (q *sequencer) listSequenceReversals(deferred suspect) []reversal {
	info := &deferred.statement
	if !info.usesSequence || info.transaction.ID != 0 || !info.isUndoable || info.isFailed || q.statements.WaitAtLock == "" {
		return nil
	}
	sequences := slices.DeleteFunc(slices.Clone(info.footprints), func(footprint protocol.Operation) bool { return !isSequence(&footprint) })
	for _, later := range q.actions[deferred.actionIndex+1:] {
		if later.statement.usesSequence && later.connection != deferred.connection && later.overlapsEffect(deferred.effect) && mayOverlap(sequences, later.statement.footprints) {
			return []reversal{{deferred.step, later.step, true}}
		}
	}
	return nil
}

// listSpanReversals also advances the writes that were answered between the two, where the locks of statement could block them.
func (q *sequencer) listSpanReversals(statement *step, spanned suspect) (reversals []reversal) {
	for _, between := range q.actions[spanned.actionIndex+1:] {
		if !between.statement.isObserver && between.connection != spanned.connection && between.connection != statement.connection && between.overlapsEffect(spanned.effect) &&
			compareReplyTimes(between.step, statement) < 0 && rateConflict(between.step, statement) < costHiddenOverlap && rateConflict(between.step, spanned.step) > 0 {
			reversals = append(reversals, reversal{first: between.step, second: spanned.step})
		}
	}
	return append(reversals, reversal{statement, spanned.step, true})
}

// countReversedEdges returns the number of requests that were complete before one that an inferred
// edge puts first, and the number of those edges that are more than guesses.
func (q *sequencer) countReversedEdges() (reorderedCount, unenforcedCount int) {
	steps := map[*effect]*step{}
	for _, current := range q.steps {
		steps[current.effect] = current
	}
	for _, current := range q.steps {
		isReordered := false
		for _, edge := range current.dependencies {
			if earlier := steps[edge.from]; earlier != nil && !current.isSnapshot && !current.drawsIDAfter(earlier) && earlier.doneIndex > current.doneIndex {
				if isReordered = true; edge.strength >= strengthLockFailure {
					unenforcedCount++
				}
			}
		}
		if isReordered {
			reorderedCount++
		}
	}
	return reorderedCount, unenforcedCount
}
