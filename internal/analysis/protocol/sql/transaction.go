package sql

import (
	"cmp"
	"maps"
	"slices"
	"unicode/utf8"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// maxUncommittedCount bounds the writes, the locks and the savepoints of a transaction. Further writes become one of the whole component.
const maxUncommittedCount = 1 << 16

type savepoint struct {
	name                  string
	writeCount, lockCount int
	settings              settings
	// precedesTables means that the transaction had used no table. InnoDB then rolls back whole, which also ends its snapshot.
	precedesTables bool
}

// writtenTable holds the rows of a table that the transaction has written.
type writtenTable struct {
	// isCertain has the keys, all of keyColumns. isMixed means that other rows may have been written too.
	isCertain  map[string]bool
	keyColumns string
	isMixed    bool
}

// transaction is the state that ends with a commit or a rollback. Between statements that commit by themselves it is empty.
type transaction struct {
	isOpen    bool // it does not end with its request
	isolation protocol.Isolation
	// hasSnapshot means that a request had TakesSnapshot, and mayHaveSnapshot that an unknown statement may have taken it.
	hasSnapshot, mayHaveSnapshot bool
	hasUnknownEffects            bool
	hasPossibleSnapshot          bool // a request had MayTakeSnapshot
	hasGap                       bool // its start may be missing from the recording

	uncommitted []protocol.Operation
	// undecided has the writes that an error has probably rolled back. A commit has them as PossibleOperations.
	undecided       []protocol.Operation
	uncommittedSize int
	written         map[string]*writtenTable
	usedTables      map[string]bool
	savepoints      []savepoint
	// initialSettings is what a rollback restores, if the transaction has changed a setting.
	initialSettings *settings

	locks    []heldLock
	isLocked map[string]bool
	// reportedLockCount is the number of locks that earlier requests took.
	reportedLockCount int
	// deferredReads are those of the current request that a commit in the same request makes redundant.
	deferredReads []protocol.Operation
}

// BeginTransaction starts a transaction that may span requests, unless one is open.
func (s *Session) BeginTransaction() {
	if !s.isOpen {
		s.isOpen, s.firstOperationIndex = true, len(s.request.Operations)
		s.transactionCount++
		if s.request.Transaction.ID == 0 {
			s.request.Transaction.ID, s.request.Transaction.IsFirst = s.transactionCount, true
		}
	}
}

// EndTransaction commits or rolls back the open transaction, or the statements since the last one.
func (s *Session) EndTransaction(isCommitted bool) {
	if current := &s.request.Transaction; s.isOpen && current.ID == s.transactionCount {
		current.Isolation, current.IsCommitted, current.IsAborted = s.getIsolation(), isCommitted, !isCommitted
	}
	if isCommitted {
		s.request.Operations = append(s.request.Operations, mergeWrites(s.uncommitted)...)
		s.addPossibleWrites(s.undecided)
		s.request.HasUnknownEffects = s.request.HasUnknownEffects || s.hasUnknownEffects
	} else if s.initialSettings != nil && !s.Dialect.IsMySQL {
		s.settings = *s.initialSettings
	}
	s.releaseTransactionLocks(0)
	s.endLocalSettings()
	ended := s.transaction
	// MySQL's SET TRANSACTION applies to the next one that uses a table.
	if s.transaction = (transaction{}); s.Dialect.IsMySQL && !ended.isOpen && len(ended.usedTables) == 0 {
		s.isolation = ended.isolation
	}
	const maxIdleCount = 64
	s.uncommitted, s.deferredReads = protocol.ReuseOperations(ended.uncommitted), protocol.ReuseOperations(ended.deferredReads)
	if cap(ended.locks) <= maxIdleCount && len(ended.usedTables) <= maxIdleCount {
		s.locks, s.isLocked, s.usedTables = ended.locks, ended.isLocked, ended.usedTables // the locks have been released
		clear(s.usedTables)
	}
}

// AbortTransaction rolls back the open transaction at an error. ResumeTransaction reverts that.
func (s *Session) AbortTransaction() {
	aborted := s.transaction
	aborted.uncommitted = slices.Clone(s.uncommitted)
	aborted.locks, aborted.isLocked, aborted.reportedLockCount, aborted.usedTables, aborted.deferredReads = nil, nil, 0, maps.Clone(s.usedTables), nil
	s.EndTransaction(false)
	s.aborted = &aborted
}

// ResumeTransaction continues the transaction of AbortTransaction, which the server has not rolled back after all.
func (s *Session) ResumeTransaction() {
	s.BeginTransaction()
	s.transaction, s.aborted = *s.aborted, nil
}

// KeepAbortedWrites says that the server may not have rolled back the transaction of AbortTransaction.
func (s *Session) KeepAbortedWrites() {
	s.undecided = slices.Concat(s.aborted.undecided[max(len(s.aborted.undecided)-maxUncommittedCount, 0):], s.aborted.uncommitted)
}

// addPossibleWrites orders the request by writes that were probably rolled back, and does not show them as its effect.
func (s *Session) addPossibleWrites(writes []protocol.Operation) {
	for _, write := range mergeWrites(slices.Clone(writes)) {
		switch {
		case write.IsIndirect, write.Extent == protocol.ExtentComponent: // the request of an unknown statement is ordered against every key
			continue
		case write.IsWide():
			write.IsUncertain, write.IsIndirect, write.MayBeRolledBack = true, true, false
		default:
			write.MayBeRolledBack, write.IsPresumedRolledBack = true, true
		}
		s.request.PossibleOperations = append(s.request.PossibleOperations, write)
	}
}

// ApplyEarlierRollback ends the open transaction, which the server has rolled back during an earlier request.
func (s *Session) ApplyEarlierRollback() {
	for index := range s.locks {
		s.locks[index].mayBeReleased = true
	}
	if len(s.uncommitted)+len(s.locks) > 0 { // otherwise the server may never have begun it
		s.EndTransaction(false)
	}
}

// MarkPossibleRollback says that the writes so far have probably not been rolled back, although the server's settings can cause that.
func (s *Session) MarkPossibleRollback() {
	for index := len(s.uncommitted) - 1; index >= 0 && !s.uncommitted[index].MayBeRolledBack; index-- {
		s.uncommitted[index].MayBeRolledBack = true
	}
}

// MarkWritesUncertain says that the writes so far may have been rolled back.
func (s *Session) MarkWritesUncertain() {
	for index := range s.uncommitted {
		s.uncommitted[index].IsUncertain = true
	}
}

// AbortSubtransaction undoes the work since the last savepoint, or all of it. PostgreSQL does
// so at an error, and releases the locks without waiting for ROLLBACK.
func (s *Session) AbortSubtransaction() {
	last := savepoint{settings: *cmp.Or(s.initialSettings, &s.settings)}
	if len(s.savepoints) > 0 {
		last = s.savepoints[len(s.savepoints)-1]
	}
	s.uncommitted = s.uncommitted[:last.writeCount]
	for _, table := range s.written {
		table.isMixed = true
	}
	if s.Dialect.IsMySQL { // its settings are not transactional
		s.markLocksUncertain(last.lockCount)
	} else {
		s.settings = last.settings
		s.releaseTransactionLocks(min(last.lockCount, len(s.locks)))
	}
}

func (s *Session) applySavepointStatement(e *Execution) {
	if e.Kind == syntax.KindSavepoint {
		added := savepoint{e.Name, len(s.uncommitted), len(s.locks), s.settings, len(s.usedTables) == 0 && !s.hasUnknownEffects && !s.hasSnapshot && !s.mayHaveSnapshot}
		s.savepoints = append(s.savepoints[max(len(s.savepoints)-maxUncommittedCount, 0):], added)
		return
	}
	index := len(s.savepoints) - 1
	for index >= 0 && s.savepoints[index].name != e.Name {
		index--
	}
	switch {
	case e.Kind == syntax.KindReleaseSavepoint:
		if index >= 0 {
			s.savepoints = s.savepoints[:index]
		}
	case index >= 0:
		s.savepoints = s.savepoints[:index+1]
		s.rollBackToLastSavepoint(e)
	case s.Dialect.IsMySQL && !s.hasUnknownEffects && len(s.savepoints) <= maxUncommittedCount && !s.mayHaveRespelledSavepoint(e.Name):
		// With autocommit off, a savepoint can precede the first statement that has the status flag of a transaction.
		s.savepoints = []savepoint{{name: e.Name, precedesTables: true}}
		s.rollBackToLastSavepoint(e)
	default: // an unknown statement has set the savepoint, or it is not in the recording
		s.MarkWritesUncertain()
	}
}

// mayHaveRespelledSavepoint reports whether name may stand for a known savepoint. MySQL ignores the accents in those names.
func (s *Session) mayHaveRespelledSavepoint(name string) bool {
	isASCII := func(text string) bool { return len(text) == utf8.RuneCountInString(text) }
	return slices.ContainsFunc(s.savepoints, func(known savepoint) bool { return !isASCII(known.name + name) })
}

func (s *Session) rollBackToLastSavepoint(e *Execution) {
	last := s.savepoints[len(s.savepoints)-1]
	if e.HasWarnings { // MySQL could not undo some write of the transaction, as to a MyISAM table, and does not say which
		s.addPossibleWrites(s.uncommitted[last.writeCount:])
	}
	if s.AbortSubtransaction(); s.Dialect.IsMySQL && last.precedesTables {
		s.hasSnapshot, s.mayHaveSnapshot = false, false
	}
}

// getIsolation returns IsolationUnknown if the traffic has not shown the level.
func (s *Session) getIsolation() protocol.Isolation { return cmp.Or(s.isolation, s.defaultIsolation) }

// getEffectiveIsolation assumes that the server's default is the usual one.
func (s *Session) getEffectiveIsolation() protocol.Isolation {
	if s.Dialect.IsMySQL {
		return cmp.Or(s.getIsolation(), protocol.IsolationRepeatableRead)
	}
	return max(s.getIsolation(), protocol.IsolationReadCommitted)
}

// usesSnapshot reports whether the queries of the transaction all see one state. At SERIALIZABLE, InnoDB locks instead.
func (s *Session) usesSnapshot() bool {
	level := s.getEffectiveIsolation()
	return s.isOpen && (level == protocol.IsolationRepeatableRead || level == protocol.IsolationSerializable && !s.Dialect.IsMySQL)
}

// takeSnapshot marks the request if it is the first of its transaction to need one.
func (s *Session) takeSnapshot() {
	if s.isOpen && !s.Dialect.IsMySQL && s.getIsolation() == protocol.IsolationUnknown && !s.hasPossibleSnapshot {
		s.hasPossibleSnapshot, s.request.Transaction.MayTakeSnapshot = true, true
	}
	if !s.usesSnapshot() || s.hasSnapshot || s.mayHaveSnapshot {
		return
	}
	for index := range s.request.Operations { // they belong to the previous transaction
		if operation := &s.request.Operations[index]; operation.IsSnapshotRead {
			operation.IsSnapshotRead, operation.MayBeStale = false, true
		}
	}
	s.hasSnapshot, s.request.Transaction.TakesSnapshot = true, true
}

// addUncommitted holds writes until the commit, at which others can first see them.
func (s *Session) addUncommitted(writes ...protocol.Operation) {
	const operationSize = 256
	if len(s.uncommitted) > maxUncommittedCount || s.uncommittedSize > protocol.MaxBufferedSize {
		if last := len(s.uncommitted) - 1; last >= 0 && s.uncommitted[last].Extent == protocol.ExtentComponent && !s.uncommitted[last].IsIndirect {
			return
		}
		writes = []protocol.Operation{{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsUncertain: true}}
	}
	for index := range writes {
		s.uncommittedSize += operationSize + len(writes[index].Key) + len(writes[index].Value.Bytes) + len(writes[index].Previous.Bytes)
	}
	s.uncommitted = append(s.uncommitted, writes...)
}

func (s *Session) markWritten(namespace []byte, rows footprint, isCertain bool) {
	if s.written == nil {
		s.written = map[string]*writtenTable{}
	}
	table := s.written[string(namespace)]
	if table == nil {
		table = &writtenTable{isCertain: map[string]bool{}, keyColumns: rows.keyColumns}
		s.written[string(namespace)] = table
	}
	if table.isMixed = table.isMixed || rows.key == nil || rows.keyColumns != table.keyColumns || len(table.isCertain) > maxUncommittedCount; !table.isMixed {
		table.isCertain[string(rows.key)] = isCertain || table.isCertain[string(rows.key)]
	}
}

// findOwnWrite reports whether the transaction may have written, or has certainly written, the row of a read.
func (s *Session) findOwnWrite(read *protocol.Operation) (mayBeWritten, isWritten bool) {
	table := s.written[string(read.Namespace)]
	if table == nil {
		return s.hasUnknownEffects, false
	}
	if table.isMixed || read.KeyColumns != table.keyColumns {
		return true, false
	}
	isWritten, mayBeWritten = table.isCertain[string(read.Key)]
	return mayBeWritten || s.hasUnknownEffects, isWritten
}

// deferRead adds a read of the current state, unless the request also commits.
func (a *access) deferRead(read protocol.Operation) {
	if mayBeWritten, _ := a.findOwnWrite(&read); mayBeWritten {
		read.Value = protocol.Value{}
	}
	if a.isOpen {
		a.deferredReads = append(a.deferredReads, read)
	}
}

// addRead adds a read of the table, and says which state it saw.
func (a *access) addRead(read protocol.Operation) {
	mayBeWritten, isWritten := a.findOwnWrite(&read)
	// InnoDB goes on showing the snapshot's version of a row that an UPDATE left as it was.
	if isWritten && read.Value.State == protocol.StateKnown && a.table.Action == syntax.ActionRead && (!a.Dialect.IsMySQL || !a.usesSnapshot()) {
		// The row is locked, so this is the value at the commit unless the transaction writes it again.
		read.Kind, read.IsIndirect = protocol.KindWrite, true
		a.addUncommitted(read)
		return
	}
	isDirty := a.getEffectiveIsolation() == protocol.IsolationReadUncommitted && !a.isLockingRead()
	if isDirty { // it sees a write from the time at which that takes its lock
		lockRead := a.newLock(protocol.KindRead, footprint{read.Key, read.KeyColumns, read.Constraints})
		lockRead.IsIndirect = true
		a.addOperation(lockRead)
	}
	if mayBeWritten || isDirty { // the value need not be one that a commit has published
		read.Value, read.Previous = protocol.Value{}, protocol.Value{}
	}
	if a.usesSnapshot() && !a.isLockingRead() && !a.bypassesSnapshot() && (read.Rejection == protocol.RejectionNone || read.Rejection == protocol.RejectionCondition) {
		read.IsSnapshotRead, read.MayBeStale = a.hasSnapshot, !a.hasSnapshot
	}
	read.MayBeStale = read.MayBeStale || a.hasGap || a.server != nil && a.server.IsReplica
	a.addOperation(read)
}

// isLockingRead reports whether InnoDB reads the latest committed rows. PostgreSQL reads the snapshot and fails if they differ.
func (a *access) isLockingRead() bool {
	return a.Dialect.IsMySQL && (a.table.Lock != syntax.LockNone || slices.ContainsFunc(a.execution.Tables, isModified))
}

func isModified(table *syntax.Table) bool { return table.Action != syntax.ActionRead }

// isConsistentRead reports whether a MySQL statement has read table successfully and without a lock.
func (e *Execution) isConsistentRead(table *syntax.Table) bool {
	return e.Kind == syntax.KindData && e.Failure == nil && table.Lock == syntax.LockNone && !slices.ContainsFunc(e.Tables, isModified)
}

// bypassesSnapshot reports whether the transaction has no snapshot, and the access takes none. InnoDB takes it at the first row access.
func (a *access) bypassesSnapshot() bool {
	return a.Dialect.IsMySQL && !a.hasSnapshot && !a.execution.mayReadInnoDBRow(a.table, a.Database)
}

// mayReadInnoDBRow returns false for a virtual system table, and if a false comparison of constants excludes every row of table.
func (e *Execution) mayReadInnoDBRow(table *syntax.Table, database string) bool {
	isFalse := func(comparison syntax.ConstantComparison) bool {
		left, isLeftInteger := e.evaluateInteger(comparison.Left)
		right, isRightInteger := e.evaluateInteger(comparison.Right)
		return isLeftInteger && isRightInteger && (left == right) != comparison.IsEquality
	}
	schema := cmp.Or(table.Schema, database)
	return schema != "information_schema" && schema != "performance_schema" && !slices.ContainsFunc(table.ConstantComparisons, isFalse)
}

func (e *Execution) evaluateInteger(operand syntax.Operand) (number int64, isInteger bool) {
	if operand.Kind == syntax.OperandNumber {
		return parseInteger(operand.Text)
	}
	return parseInteger(e.evaluateOperand(operand).Text)
}
