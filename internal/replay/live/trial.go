package live

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// statementInfo is what a sequencer needs to know of a request to a database.
type statementInfo struct {
	transaction protocol.Transaction
	action      protocol.Action
	constraints protocol.TrialConstraints
	isUndoable  bool
	isFailed    bool
	// isObserver marks a request that changes nothing that others can see, and takes no lock.
	isObserver bool
	// isPartial marks a statement that has changed only some of the rows that it names.
	isPartial    bool
	usesSequence bool
	mayWait      bool // for a lock
	// mayHaveRaced marks an upsert with a duplicate key error, which a concurrent insert of its row can cause.
	mayHaveRaced bool
	// isInterrupted marks a statement that was canceled or timed out, and isCanceled one that overlaps a request with isCancellation.
	isInterrupted, isCanceled, isCancellation bool
	// mayLeaveEffect marks an interrupted statement that no rollback undoes wholly.
	mayLeaveEffect bool
	// lacksRival marks an abort that no recorded request of another connection can have caused.
	lacksRival bool
	// keepsIsolation marks the snapshot of a transaction whose isolation level must not be lowered.
	keepsIsolation bool
	rejection      protocol.Rejection
	// snapshotReads and writes are the footprints that it reads in a snapshot, and that it changes or commits.
	snapshotReads, writes []protocol.Operation
	// footprints has all of its operations, with a lock in the namespace of its rows.
	footprints []protocol.Operation
}

func newStatementInfo(request *protocol.Request) statementInfo {
	info := statementInfo{transaction: request.Transaction, isUndoable: request.IsUndoable, isFailed: request.Outcome == protocol.OutcomeFailed, isObserver: request.IsUndoable}
	info.action, info.constraints = request.Action, request.TrialConstraints
	info.isInterrupted = request.ErrorClass == protocol.ErrorCanceled && request.Outcome != protocol.OutcomeUnknown
	info.isCancellation = request.Role == protocol.RoleCancellation
	if info.isInterrupted && len(request.PossibleOperations) > 0 {
		info.mayLeaveEffect = request.MayHaveCommitted || info.constraints.HasAny(protocol.SurvivesRollback)
	}
	var hasAbsentRow, hasUnknownRow, hasUncertainRow bool
	for index := range request.Operations {
		operation := &request.Operations[index]
		info.usesSequence = info.usesSequence || isSequence(operation)
		info.isObserver = info.isObserver && (operation.Kind == protocol.KindRead || operation.Kind == protocol.KindUnlock)
		info.mayHaveRaced = info.mayHaveRaced || operation.IsFailedUpsert
		info.rejection = max(info.rejection, operation.Rejection)
		if !operation.IsWide() && operation.Kind != protocol.KindRead {
			hasUncertainRow = hasUncertainRow || operation.IsUncertain && !operation.IsIndirect
		} else if !operation.IsWide() && len(operation.Field) == 0 && !bytes.HasPrefix(operation.Namespace, []byte(protocol.LockNamespace+":")) {
			hasAbsentRow, hasUnknownRow = hasAbsentRow || operation.Value.State == protocol.StateAbsent, hasUnknownRow || operation.Value.State == protocol.StateUnknown
		}
		footprint := operation.Clone()
		footprint.Namespace = bytes.TrimPrefix(footprint.Namespace, []byte(protocol.LockNamespace+":"))
		if info.footprints = append(info.footprints, footprint); operation.IsSnapshotRead {
			info.snapshotReads = append(info.snapshotReads, footprint)
		} else if operation.Kind.IsMutation() && (request.IsUndoable || request.Transaction.IsCommitted) {
			info.writes = append(info.writes, footprint)
		}
	}
	info.mayWait = request.IsBlocking || request.HasUnknownEffects && !request.Transaction.IsCommitted
	// Inside a transaction, a write to a row that is already locked has no operations.
	info.isObserver = info.isObserver && !info.usesSequence && (!request.IsBlocking || request.Transaction.ID == 0 || info.rejection != protocol.RejectionNone || hasAbsentRow)
	info.isPartial = hasUnknownRow && hasUncertainRow && request.IsUndoable && !info.usesSequence
	return info
}

func isSequence(operation *protocol.Operation) bool {
	return bytes.HasPrefix(operation.Namespace, []byte(protocol.SequenceNamespace+":"))
}

// holdsLocks reports whether the request takes locks that a later one releases.
func (i *statementInfo) holdsLocks() bool {
	return i.mayWait && i.isUndoable && !i.isObserver && i.transaction.ID != 0
}

// isPublishing reports whether others can see the request's changes once it is complete.
func (i *statementInfo) isPublishing() bool {
	return i.transaction.IsCommitted || i.transaction.ID == 0
}

// hasSeveralRows reports whether the request may have met more than one row.
func (i *statementInfo) hasSeveralRows() bool {
	return slices.ContainsFunc(i.footprints, func(footprint protocol.Operation) bool {
		return footprint.IsWide() || !bytes.Equal(footprint.Key, i.footprints[0].Key)
	})
}

func (i *statementInfo) hasFailedAtLock() bool {
	return i.rejection == protocol.RejectionDeadlock || i.rejection == protocol.RejectionLocked
}

// mayBeVictim reports whether the server aborted the request's transaction because of what others did at that moment.
func (i *statementInfo) mayBeVictim() bool {
	return i.isFailed && !i.lacksRival &&
		(i.mayHaveRaced || i.rejection == protocol.RejectionDeadlock || i.rejection == protocol.RejectionSerialization && i.transaction.Isolation == protocol.IsolationSerializable)
}

// trial executes one request so that it can be undone.
type trial struct {
	*step
	lifetime     context.Context
	replyTimeout time.Duration
	statements   *protocol.Trials
	// isPremature means that the request may begin to wait for a lock, but not end.
	isPremature bool
	hasMetLock  bool
}

// errWouldWait is the result of a trial that met the lock of another transaction.
var errWouldWait = &mismatchError{actual: "the statement waits for a lock"}

// errPremature is the result of a trial that ended before a request that a proven or likely edge puts first.
var errPremature = &mismatchError{actual: "the statement ends before one that a proven or likely edge puts first"}

func (t *trial) getSteps() *protocol.TrialSteps {
	if t.statement.transaction.ID != 0 {
		return &t.statements.Nested
	}
	return &t.statements.Alone
}

// prepareSnapshot keeps the scratch server from choosing other victims among serializable transactions than the recorded one did.
func (t *trial) prepareSnapshot() error {
	if transaction := t.statement.transaction; !transaction.TakesSnapshot || transaction.IsFirst || transaction.Isolation != protocol.IsolationSerializable ||
		t.statement.keepsIsolation || t.statements.DisableSerializationChecks == "" {
		return nil
	}
	return t.runStatements([]string{t.statements.DisableSerializationChecks})
}

// forwardOnce forwards the request as it was recorded.
func (t *trial) forwardOnce() error {
	if err := t.prepareSnapshot(); err != nil {
		return err
	}
	if t.isSnapshot {
		return t.runStatements([]string{t.statements.TakeSnapshot})
	}
	return t.connection.forwardRequest(t.lifetime, t.effect, t.replyTimeout)
}

// injectAbort gives the transaction the state that the recorded error left, without executing the request.
func (t *trial) injectAbort() error {
	if t.statement.transaction.IsAborted {
		return t.runStatements([]string{t.statements.Rollback})
	} else if t.statement.transaction.ID != 0 && t.statements.WaitAtLock == "" { // in MariaDB, a deadlock of named locks undoes only its statement
		return nil
	}
	return t.runStatements(slices.Concat(t.getSteps().Start, t.getSteps().Abort))
}

// injectCancellation executes only the statements of the request that were complete when it was canceled.
func (t *trial) injectCancellation() error {
	replaced := effect{Recorded: t.Recorded, summary: t.summary, recordedDuration: t.recordedDuration}
	if replaced.Sent = t.statements.ReplaceCanceledStatement(t.Sent, t.Reply); replaced.Sent == nil || t.statement.isUndoable {
		return cmp.Or(t.injectAbort(), errInjected)
	}
	return cmp.Or(t.forwardCopy(&replaced), errInjected)
}

// runTrial keeps the request's effect if the result is nil, and undoes it if the result is a *mismatchError.
// lockStatement says what the request does at a lock.
func (t *trial) runTrial(lockStatement string) error {
	steps := t.getSteps()
	if err := t.prepareSnapshot(); err != nil {
		return err
	}
	if err := t.runStatements(append(slices.Clip(steps.Start), lockStatement)); err != nil {
		return err
	}
	var err error
	if t.isSnapshot {
		err = t.runStatements([]string{t.statements.TakeSnapshot})
	} else {
		err = t.forwardCopy(t.effect)
	}
	mismatch, isMismatch := errors.AsType[*mismatchError](err)
	if err != nil && (!isMismatch || !mismatch.hasReply) {
		return t.describeFailure(err)
	}
	wouldWait := isMismatch && t.statements.IsLockFailure(t.connection.replies[0].content)
	if t.hasMetLock = wouldWait; wouldWait {
		err = errWouldWait
	}
	// The other statements of a deadlock come later, and a timeout takes long, so for these it is enough that the request would wait.
	switch rejection := t.statement.rejection; {
	case t.isPremature && lockStatement == t.statements.FailAtLock:
		err = cmp.Or(err, error(errPremature))
	case wouldWait && rejection == protocol.RejectionDeadlock:
		return t.runStatements(steps.Abort)
	case wouldWait && rejection == protocol.RejectionLocked, err == nil && t.statement.isFailed:
		return t.runStatements(steps.KeepFailure)
	case err == nil:
		if err = t.checkSnapshot(); err == nil {
			return t.keepRequest()
		}
	}
	if undoErr := t.runStatements(steps.Undo); undoErr != nil {
		return undoErr
	}
	// A write that found no row is an observer too. Only in a transaction can the warning be about an earlier statement.
	mayHaveWritten := t.statement.isFailed || !t.statement.isObserver || t.isBlocking || t.statement.transaction.ID == 0
	if isMismatch && !wouldWait && mayHaveWritten && t.statements.IsUndoIncomplete != nil {
		mismatch.isIrreversible = t.statements.IsUndoIncomplete(t.connection.replies[0].content)
	}
	if undoErr := t.undoSnapshot(); undoErr != nil {
		return undoErr
	}
	return err
}

// keepRequest returns a *mismatchError if the commit fails, as at a deferred constraint, which also undoes the request.
func (t *trial) keepRequest() error {
	if err := t.runStatements(t.getSteps().Keep); err != nil {
		return err
	}
	if reply := &t.connection.replies[0]; t.statement.transaction.ID == 0 && t.statements.IsError(reply.content) {
		return &mismatchError{actual: reply.summary.String()}
	}
	return nil
}

// executeUncommitted sets isUncommitted if the reply matches, and otherwise undoes the request.
func (t *trial) executeUncommitted() error {
	statements := *t.statements
	statements.Alone.Keep = []string{statements.WaitAtLock} // any statement other than the commit
	t.statements, t.isPremature = &statements, false
	err := t.runTrial(statements.FailAtLock)
	if mismatch, isMismatch := errors.AsType[*mismatchError](err); isMismatch && !mismatch.isIrreversible {
		return nil
	}
	t.isUncommitted = err == nil
	return err
}

// checkSnapshot compares the later reads of a snapshot while it can still be taken again.
func (t *trial) checkSnapshot() error {
	for _, later := range t.laterQueries {
		if err := t.forwardCopy(later); err != nil {
			return err
		}
	}
	return nil
}

// undoSnapshot starts the transaction again if the request has taken its snapshot.
func (t *trial) undoSnapshot() error {
	if !t.statement.transaction.TakesSnapshot {
		return nil
	}
	if err := t.runStatements([]string{t.statements.Rollback}); err != nil {
		return err
	}
	for _, earlier := range t.transactionStart {
		// What an earlier statement read may have changed since.
		if mismatch, isMismatch := errors.AsType[*mismatchError](t.forwardCopy(earlier)); isMismatch && !mismatch.hasReply {
			return t.describeFailure(mismatch)
		}
	}
	return nil
}

// forwardCopy forwards a request and leaves its connection open.
func (t *trial) forwardCopy(original *effect) error {
	copied := effect{Recorded: original.Recorded, summary: original.summary, hasReply: true, hasUnreadRows: original.hasUnreadRows, recordedDuration: original.recordedDuration}
	return t.connection.forwardRequest(t.lifetime, &copied, t.replyTimeout)
}

func (t *trial) runStatements(texts []string) error {
	var encoded []byte
	for _, text := range texts {
		encoded = append(encoded, t.statements.EncodeStatement(text)...)
	}
	t.connection.replies, t.connection.requestCount = nil, len(texts)
	if err := t.connection.exchangeBytes(&effect{hasReply: true}, encoded, t.replyTimeout); err != nil {
		return t.describeFailure(err)
	}
	return nil
}

// describeFailure returns an error that is not a *mismatchError, since the connection is no longer usable.
func (t *trial) describeFailure(err error) error {
	if t.lifetime.Err() != nil {
		return t.lifetime.Err()
	}
	return fmt.Errorf("try %s on the scratch service: %s", t.summary, err.Error())
}
