package live

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/replay"
)

// No rollback returns a generated ID, and PostgreSQL's reply need not show it. An insert draws its ID when it arrives, but
// the sequencer may execute it much later, and several times. So the sequencer reads the sequences around such an insert:
//
//   - An insert reserves its IDs in a trial that is undone, before a later insert into its table draws any.
//   - A later execution of it uses the reserved IDs again. Any other undone trial resets the sequences.
//   - If the recording does not show how many IDs an insert drew, a later reply must confirm the IDs of the table.

// errUnconfirmedID is the result of an insert whose row may have another ID than in the recording.
var errUnconfirmedID = &mismatchError{actual: "the row may get another ID, since an interrupted statement drew an unknown number of IDs and no later reply is known to confirm one"}

const (
	// A canceled statement runs for its recorded time, at least for minCanceledTimeout, and at most for maxIndirectTimeout unless it is an insert.
	minCanceledTimeout, maxIndirectTimeout = 200 * time.Millisecond, 3 * time.Second
	// minRepeatableInterval is the least time for each ID at which a timeout is taken to stop an insert at the same row.
	minRepeatableInterval = 100 * time.Millisecond
)

// generatedID is a value of the sequence of table, which is the namespace of its rows.
type generatedID struct {
	table string
	value int64
}

// reservation says that an insert advanced a sequence from NextValue to endValue.
type reservation struct {
	protocol.Sequence
	endValue int64
}

// uncertainSequence describes a table whose sequence may be at another position than in the recording.
type uncertainSequence struct {
	// firstValue is the least ID that may differ, and insert the first step that has drawn one without showing it.
	firstValue int64
	insert     *step
	// firstRowValue is the least ID that a later insert can have given to a row of the scratch database.
	firstRowValue int64
	// position is the sequence as confirmIndirectIDs last read it.
	position protocol.Sequence
}

// getGeneratedID returns no table unless the request inserts into one that may generate IDs. The value is 0 unless the reply shows the first.
func (i *statementInfo) getGeneratedID() (id generatedID) {
	for index := range i.footprints {
		if footprint := &i.footprints[index]; isSequence(footprint) {
			if previous, err := strconv.ParseInt(string(footprint.Previous.Bytes), 10, 64); err == nil {
				id.value = previous + 1
			}
			id.table = string(footprint.Namespace[len(protocol.SequenceNamespace)+1:])
			break
		}
	}
	return id
}

// readSequences returns none if the monitor's session cannot read them, as during a change of the schema.
func (q *sequencer) readSequences(table string) []protocol.Sequence {
	reply, err := q.askMonitor(q.statements.FormatSequenceQuery(table), q.standIn.options.ReplyTimeout)
	if err != nil {
		q.closeMonitor()
		return nil
	}
	return protocol.ParseSequences(reply.content)
}

// setSequence makes value the next ID of insert.
func (q *sequencer) setSequence(insert *step, sequence protocol.Sequence, value int64) (err error) {
	if text := q.statements.FormatSequenceUpdate(sequence.ID, value); q.statements.CanResetSequences {
		_, err = q.askMonitor(text, q.standIn.options.ReplyTimeout)
	} else {
		err = q.newTrial(insert).runStatements([]string{text})
	}
	return err
}

// listDrawnIDs compares the sequences with an earlier result of readSequences.
func (q *sequencer) listDrawnIDs(table string, earlier []protocol.Sequence) (drawn []reservation) {
	for _, current := range q.readSequences(table) {
		if previous, isFound := findSequence(earlier, current.ID); isFound && (previous.NextValue != current.NextValue || current.IsOwned && !current.IsReadable) {
			drawn = append(drawn, reservation{previous, current.NextValue})
		}
	}
	return drawn
}

func findSequence(sequences []protocol.Sequence, id int64) (protocol.Sequence, bool) {
	index, isFound := slices.BinarySearchFunc(sequences, id, func(sequence protocol.Sequence, id int64) int { return int(sequence.ID - id) })
	if !isFound {
		return protocol.Sequence{}, false
	}
	return sequences[index], true
}

func listOwnedSequences(sequences []protocol.Sequence) []protocol.Sequence {
	return slices.DeleteFunc(slices.Clone(sequences), func(sequence protocol.Sequence) bool { return !sequence.IsOwned })
}

// mayDrawNext reports whether the recorded IDs allow that insert drew the next value of a sequence of its table.
func (q *sequencer) mayDrawNext(insert *step, sequences []protocol.Sequence) bool {
	return slices.ContainsFunc(sequences, func(sequence protocol.Sequence) bool {
		next := generatedID{insert.generatedID.table, sequence.NextValue}
		return sequence.IsOwned && sequence.IsWritable && (next == insert.generatedID || insert.generatedID.value == 0 && !q.shownIDs[next])
	})
}

// reserveEarlierIDs precedes the execution of insert. An earlier one has drawn its ID first if it was slow, or if the ID of insert leaves a gap.
func (q *sequencer) reserveEarlierIDs(insert *step) error {
	table := insert.generatedID.table
	if table == "" || insert.reservations != nil || insert.isUncommitted {
		return nil
	}
	candidates := slices.DeleteFunc(slices.Clone(q.admitted), func(other *step) bool {
		return other == insert || other.generatedID.table != table || !other.mayReserveIDs() || slices.Contains(other.deferredTo, insert) && insert.generatedID.value == 0
	})
	slices.SortStableFunc(candidates, func(first, second *step) int { return first.SendTime.Compare(second.SendTime) })
	for len(candidates) > 0 {
		sequences := q.readSequences(table)
		isNext := q.mayDrawNext(insert, sequences)
		index := slices.IndexFunc(candidates, func(other *step) bool {
			return q.mayDrawNext(other, sequences) && (!isNext || other.SendTime.Before(insert.SendTime) && other.recordedDuration >= slowDelay)
		})
		if index < 0 {
			break
		}
		if err := q.reserveIDs(candidates[index]); err != nil {
			return err
		}
		candidates = slices.Delete(candidates, index, index+1)
	}
	return nil
}

func (s *step) mayReserveIDs() bool {
	info := &s.statement
	// A canceled statement is not executed otherwise, and its triggers and functions may have drawn IDs.
	callsFunction := slices.ContainsFunc(info.footprints, func(read protocol.Operation) bool { return read.Extent == protocol.ExtentComponent })
	mayDraw := info.isUndoable && info.usesSequence || info.isCanceled && (info.isUndoable && s.isBlocking || callsFunction)
	// No rollback releases an advisory lock.
	mayKeepLock := !info.isUndoable && (info.action.HasAny(protocol.ActionLock|protocol.ActionUnlock) || info.constraints.HasAny(protocol.ObservesLocks))
	return mayDraw && !mayKeepLock && (info.isCanceled || !s.invertsReservation) &&
		s.hasReply && s.previous != nil && s.previous.isDone &&
		!s.isDone && !s.isWaiting && !s.isUncommitted && s.reservations == nil
}

// reserveIDs executes insert up to its first lock, and undoes it.
func (q *sequencer) reserveIDs(insert *step) error {
	isBatch := insert.statement.isCanceled && !insert.statement.isUndoable && q.statements.ReplaceCanceledStatement(insert.Sent, insert.Reply) != nil
	if !insert.mayReserveIDs() || isBatch { // a batch may have a COMMIT
		return nil
	}
	attempt, earlier := q.newTrial(insert), q.readSequences(insert.generatedID.table)
	if len(earlier) == 0 {
		return nil
	}
	timeout := max(insert.recordedDuration, minCanceledTimeout)
	if !insert.statement.usesSequence {
		timeout = min(timeout, maxIndirectTimeout)
	}
	if attempt.isPremature = true; insert.statement.isCanceled {
		statements := *q.statements
		statements.FailAtLock += "; " + q.statements.FormatStatementTimeout(timeout)
		attempt.statements = &statements
	}
	err := attempt.runTrial(attempt.statements.FailAtLock)
	if _, isMismatch := errors.AsType[*mismatchError](err); !isMismatch {
		return err
	}
	drawn := q.listDrawnIDs(insert.generatedID.table, earlier)
	q.addReservations(insert, drawn)
	hasTimedOut := errors.Is(err, errPremature) // the reply matches
	insert.hasKnownIDCount = errors.Is(err, errWouldWait) || hasTimedOut && isRepeatableCount(drawn, timeout)
	// A canceled statement that runs to its end has gone further than when it was recorded.
	isComplete := !hasTimedOut && !errors.Is(err, errWouldWait)
	insert.drawsOneID = isComplete && len(drawn) == 1 && drawn[0].endValue == drawn[0].NextValue+1
	if insert.statement.isCanceled && isComplete != insert.invertsReservation && q.canResetSequences(drawn) {
		return q.resetSequences(insert, drawn)
	}
	return nil
}

// isRepeatableCount reports whether the IDs were drawn so slowly that the same timeout gives the same number.
func isRepeatableCount(drawn []reservation, timeout time.Duration) bool {
	return !slices.ContainsFunc(drawn, func(used reservation) bool {
		return used.IsOwned && used.endValue-used.NextValue > 1+int64(timeout/minRepeatableInterval)
	})
}

// canResetSequences is false while a statement is in progress, which may have drawn one of the IDs.
func (q *sequencer) canResetSequences(drawn []reservation) bool {
	return q.statements.CanResetSequences && q.waitingCount == q.waitingTrialCount && !slices.ContainsFunc(drawn, func(used reservation) bool { return !used.IsWritable })
}

func (q *sequencer) resetSequences(insert *step, drawn []reservation) error {
	for _, used := range drawn {
		if err := q.setSequence(insert, used.Sequence, used.NextValue); err != nil {
			return err
		}
	}
	return nil
}

func (q *sequencer) addReservations(insert *step, drawn []reservation) {
	if insert.reservations = drawn; drawn != nil {
		q.reservers = append(q.reservers, insert)
	}
}

// runFirstTrial runs a trial that fails at a lock. If that is undone, it keeps the IDs as reservations or resets the sequences.
func (q *sequencer) runFirstTrial(attempt *trial) error {
	runTrial := func() error { return attempt.runTrial(q.statements.FailAtLock) }
	table := attempt.generatedID.table
	if table == "" || attempt.reservations != nil || len(q.admitted) == 1 && !q.hasDelayedDisconnect && !attempt.statement.isInterrupted {
		return q.useReservations(attempt.step, runTrial)
	}
	earlier := q.readSequences(table)
	err := runTrial()
	if owned := listOwnedSequences(earlier); err == nil && attempt.statement.isInterrupted && !attempt.hasMetLock && len(owned) > 0 &&
		!isRepeatableCount(q.listDrawnIDs(table, earlier), attempt.recordedDuration) {
		q.markUncertain(table, owned[0])
	}
	if _, isMismatch := errors.AsType[*mismatchError](err); !isMismatch {
		return err
	}
	drawn := q.listDrawnIDs(table, earlier)
	if !q.canResetSequences(drawn) || attempt.statement.mayBeVictim() && !attempt.isPremature ||
		errors.Is(err, errWouldWait) && !attempt.invertsReservation && q.mayDrawNext(attempt.step, earlier) {
		q.addReservations(attempt.step, drawn)
		return err
	}
	return cmp.Or(q.resetSequences(attempt.step, drawn), err)
}

// useReservations calls execute while the sequences return the IDs that insert has reserved.
func (q *sequencer) useReservations(insert *step, execute func() error) error {
	if insert.reservations == nil {
		return execute()
	}
	table := insert.generatedID.table
	earlier := q.readSequences(table)
	var used []reservation
	for _, reserved := range insert.reservations {
		if _, isFound := findSequence(earlier, reserved.ID); !isFound || !reserved.IsWritable || q.statements.CanResetSequences && q.waitingCount > q.waitingTrialCount {
			q.markUncertain(table, reserved.Sequence)
		} else if err := q.setSequence(insert, reserved.Sequence, reserved.NextValue); err != nil {
			return err
		} else if q.statements.CanResetSequences {
			used = append(used, reserved)
		}
	}
	result := execute()
	later := q.readSequences(table)
	for _, reserved := range used {
		before, _ := findSequence(earlier, reserved.ID)
		after, _ := findSequence(later, reserved.ID)
		if after.NextValue > reserved.endValue && before.NextValue > reserved.endValue { // the rows after a lock got the IDs of another insert
			q.markUncertain(table, reserved.Sequence)
		}
		if err := q.setSequence(insert, reserved.Sequence, max(before.NextValue, after.NextValue)); err != nil {
			return err
		}
	}
	return result
}

func (q *sequencer) markUncertain(table string, sequence protocol.Sequence) {
	if !sequence.IsOwned { // a function or a trigger has drawn from it
		table = sequence.Table
	}
	if table != "" && q.uncertainSequences[table] == nil {
		position, _ := findSequence(q.readSequences(table), sequence.ID)
		q.uncertainSequences[table] = &uncertainSequence{firstValue: sequence.NextValue, firstRowValue: position.NextValue, position: position}
	}
}

// drawCanceledIDs precedes a statement that a cancellation ended.
func (q *sequencer) drawCanceledIDs(insert *step) error {
	info, table := &insert.statement, insert.generatedID.table
	if !info.isCanceled || info.mayLeaveEffect {
		return nil
	}
	owned := listOwnedSequences(q.readSequences(table))
	err := q.reserveIDs(insert)
	if !insert.hasKnownIDCount {
		for _, reserved := range insert.reservations {
			q.markUncertain(table, reserved.Sequence)
		}
		for _, sequence := range owned {
			q.markUncertain(table, sequence)
		}
	}
	return err
}

// prepareSequences precedes each attempt to forward current.
func (q *sequencer) prepareSequences(current *step) error {
	for _, prepare := range []func(*step) error{q.imposeRecordedID, q.reserveEarlierIDs, q.drawCanceledIDs} {
		if err := prepare(current); err != nil {
			return err
		}
	}
	return nil
}

// listIDAlternatives returns a pass without each of the latest reservations that were guesses, if the failed step uses their table.
func (q *sequencer) listIDAlternatives(parent alternative) (alternatives []alternative) {
	const maxAlternativeCount = 4
	for index, earlier := range slices.Backward(q.actions) {
		for _, insert := range earlier.reservers {
			table := insert.generatedID.table
			if insert.generatedID.value != 0 || len(alternatives) == maxAlternativeCount || table != "" && table != q.failedStep.generatedID.table &&
				!mayOverlap(q.failedStep.statement.footprints, []protocol.Operation{{Namespace: []byte(table)}}) {
				continue
			}
			alternatives = append(alternatives, alternative{q.actions[:index], append(slices.Clip(parent.reversals), reversal{first: insert}),
				parent.cost + costNoConflict + len(alternatives), len(q.byReplyTime)})
		}
	}
	return alternatives
}

// imposeRecordedID sets an uncertain sequence to the ID that the reply of insert shows.
func (q *sequencer) imposeRecordedID(insert *step) error {
	id := insert.generatedID
	if uncertain := q.uncertainSequences[id.table]; uncertain == nil || uncertain.insert != nil || id.value < max(uncertain.firstValue, 1) || insert.reservations != nil || insert.isUncommitted {
		return nil
	}
	if owned := listOwnedSequences(q.readSequences(id.table)); len(owned) == 1 && owned[0].IsWritable {
		return q.setSequence(insert, owned[0], id.value)
	}
	return nil
}

// confirmIDs clears each uncertain sequence of which the reply of current, which has matched, shows a generated ID.
func (q *sequencer) confirmIDs(current *step) {
	for table, uncertain := range q.uncertainSequences {
		isInsert := current.generatedID.table == table && !current.statement.isFailed && !current.statement.isInterrupted && !current.isWithheld()
		if isInsert && current.generatedID.value != 0 || uncertain.insert != nil && q.showsDrawnID(current, table, uncertain) {
			delete(q.uncertainSequences, table)
		} else if isInsert && uncertain.insert == nil {
			uncertain.insert = current
		} else if uncertain.insert == nil && uncertain.position.Table != "" && !current.statement.isObserver {
			q.confirmIndirectIDs(current, table, uncertain)
		}
	}
}

// showsDrawnID reports whether the reply of current would differ if the IDs that table has drawn from an uncertain sequence were shifted.
func (q *sequencer) showsDrawnID(current *step, table string, uncertain *uncertainSequence) bool {
	ids, isReturned := listShownIDs(current.statement.footprints, table, uncertain.position.Column)
	if len(ids) == 0 || !current.hasReply {
		return false
	}
	position, _ := findSequence(q.readSequences(table), uncertain.position.ID)
	// A statement that selects by the ID finds the neighboring row after a shift, unless there is none.
	if !isReturned && position.NextValue != uncertain.firstRowValue+1 {
		return false
	}
	return slices.ContainsFunc(ids, func(id int64) bool { return id >= uncertain.firstRowValue && id < position.NextValue })
}

// listShownIDs returns the values of column in the rows of table that a statement found.
// isReturned means that it did not select them by that column.
func listShownIDs(footprints []protocol.Operation, table, column string) (ids []int64, isReturned bool) {
	for _, row := range footprints {
		if string(row.Namespace) != table || row.IsIndirect {
			continue
		}
		if row.InsertsRow { // the statement itself may have supplied the value
			return nil, false
		}
		var text []byte
		index := slices.IndexFunc(row.Constraints, func(constraint protocol.Constraint) bool { return constraint.Column == column })
		switch {
		case len(row.Key) == 0, row.Value.State < protocol.StateExists:
		case index >= 0 && len(row.Constraints[index].Values) == 1:
			text = row.Constraints[index].Values[0]
		case row.Kind == protocol.KindRead && string(row.Field) == column:
			text = row.Value.Bytes
		}
		if id, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			ids = append(ids, id)
		}
		isReturned = isReturned || index < 0 && row.Kind == protocol.KindRead
	}
	return ids, isReturned
}

// confirmIndirectIDs takes a step that is no insert into table, but may have drawn an ID of it in a function or a trigger.
func (q *sequencer) confirmIndirectIDs(current *step, table string, uncertain *uncertainSequence) {
	previous := uncertain.position
	position, isFound := findSequence(q.readSequences(table), previous.ID)
	if !isFound {
		return
	}
	if uncertain.position = position; position.NextValue > previous.NextValue && !current.statement.isFailed && !current.statement.isInterrupted {
		uncertain.insert = current
	}
}

// probeIDs follows a pass that got every reply. If a canceled statement of one ID has left one table unconfirmed, it repeats the pass
// with the opposite guess of what that statement drew. A reply that then differs depends on the IDs, and so confirms them.
// The pass is repeated once more as it was.
func (q *sequencer) probeIDs(passed alternative) error {
	var tables []string
	for table, uncertain := range q.uncertainSequences {
		if uncertain.insert != nil {
			tables = append(tables, table)
		}
	}
	guessed := slices.DeleteFunc(slices.Clone(q.steps), func(current *step) bool {
		return !current.statement.isInterrupted || current.hasKnownIDCount || current.reservations == nil
	})
	if len(tables) != 1 || len(guessed) != 1 || !guessed[0].statement.isCanceled || !guessed[0].drawsOneID {
		return nil
	}
	inversion := reversal{first: guessed[0]}
	passed.prefix = q.actions
	opposite := alternative{prefix: q.actions, reversals: slices.DeleteFunc(slices.Clone(passed.reversals), func(other reversal) bool { return other == inversion })}
	if !guessed[0].invertsReservation {
		opposite.reversals = append(opposite.reversals, inversion)
	}
	unconfirmed := q.uncertainSequences[tables[0]].insert
	if q.restoreCheckpoint() != nil {
		return q.standIn.completeEffect(unconfirmed.effect, errUnconfirmedID)
	}
	err := q.runPass(opposite)
	_, isDivergence := errors.AsType[*replay.Divergence](err)
	if err != nil && !isDivergence {
		return err
	}
	isConfirmed := isDivergence && mayOverlap(q.failedStep.statement.footprints, []protocol.Operation{{Namespace: []byte(tables[0]), Extent: protocol.ExtentPrefix}})
	if err := q.restoreCheckpoint(); err != nil {
		return err
	}
	if err = q.runPass(passed); err == nil && isConfirmed {
		delete(q.uncertainSequences, tables[0])
	}
	return err
}

// checkIDs ends a pass that got every reply.
func (q *sequencer) checkIDs() error {
	for _, current := range q.steps {
		for _, uncertain := range q.uncertainSequences {
			if uncertain.insert == current {
				return q.standIn.completeEffect(current.effect, errUnconfirmedID)
			}
		}
	}
	return nil
}
