package postgres

import (
	"slices"

	"reprise/internal/protocol"
)

// lockNamespace holds advisory locks and the row locks of open transactions.
const lockNamespace = "lock"

// maxUncommittedCount bounds the operations and savepoints of an open transaction. Past it,
// each written table gets one uncertain write.
const maxUncommittedCount = 1 << 16

// target identifies a row, or a table if key is empty.
type target struct{ namespace, key string }

type savepoint struct {
	name           string
	operationCount int
}

// session turns executions into operations. Reads take effect in their own request. Writes
// become visible at the commit, so they are held until then.
type session struct {
	database   string
	request    *protocol.Request // collects the operations
	hasUnknown bool              // the request has a statement that is not understood
	transaction
}

type transaction struct {
	isExplicit, usesSnapshot bool
	uncommitted              []protocol.Operation
	uncommittedSize          int
	savepoints               []savepoint
	written                  map[target]bool
	locks                    []protocol.Operation
}

func (s *session) addOperation(operation protocol.Operation) {
	s.request.Operations = append(s.request.Operations, operation)
}

func (s *session) applyExecution(e *execution) {
	channel := protocol.Operation{Namespace: []byte(protocol.ChannelNamespace), Key: []byte(e.name)}
	switch e.kind {
	case statementUnknown:
		s.hasUnknown = true
	case statementNoEffect:
	case statementBegin:
		s.isExplicit, s.usesSnapshot = true, s.usesSnapshot || e.usesSnapshot
	case statementCommit, statementRollback:
		// COMMIT of a failed transaction is answered with ROLLBACK.
		s.endTransaction(e.kind == statementCommit && e.tag != "ROLLBACK")
	case statementSavepoint:
		s.savepoints = append(s.savepoints[max(len(s.savepoints)-maxUncommittedCount, 0):], savepoint{e.name, len(s.uncommitted)})
	case statementRollbackToSavepoint:
		s.rollBackToSavepoint(e.name)
	case statementListen:
		channel.Kind = protocol.KindSubscribe
		s.addUncommitted(channel)
	case statementNotify:
		channel.Kind, channel.Value = protocol.KindPublish, e.evaluateOperand(e.operand)
		s.addUncommitted(channel)
	case statementAdvisoryLock, statementAdvisoryUnlock:
		lock := protocol.Operation{Kind: protocol.KindUnlock, Namespace: []byte(lockNamespace), Key: e.evaluateOperand(e.operand).Bytes}
		if e.kind == statementAdvisoryLock {
			lock.Kind, s.request.IsBlocking = protocol.KindLock, true
		}
		s.addOperation(lock)
	case statementSelect, statementInsert, statementUpdate, statementDelete, statementTables:
		s.applyDataStatement(e)
	}
}

func (s *session) rollBackToSavepoint(name string) {
	for index, candidate := range slices.Backward(s.savepoints) {
		if candidate.name == name {
			s.uncommitted, s.savepoints = s.uncommitted[:candidate.operationCount], s.savepoints[:index+1]
			return
		}
	}
}

func (s *session) applyDataStatement(e *execution) {
	var operations []protocol.Operation
	if e.kind != statementTables && len(s.written)+len(s.uncommitted) < maxUncommittedCount {
		operations = e.listRowOperations()
	}
	keyColumns := e.formatKeyColumns()
	for _, operation := range operations {
		operation.KeyColumns = keyColumns
		if operation.Key != nil && s.isExplicit && (operation.Kind.IsMutation() && e.kind != statementInsert || e.locksRow && e.rowCount != 0) {
			s.lockRow(e.name, operation.Key)
		}
		s.addDataOperation(e.name, operation)
	}
	if operations != nil {
		return
	}
	for _, table := range e.readTables {
		s.addDataOperation(table, protocol.Operation{Kind: protocol.KindRead})
	}
	for _, table := range e.writtenTables {
		if e.rowCount == 0 {
			s.addDataOperation(table, protocol.Operation{Kind: protocol.KindRead})
		} else { // it does not write every row that its target covers
			s.addDataOperation(table, protocol.Operation{Kind: protocol.KindWrite, IsUncertain: true})
		}
	}
}

func (s *session) getNamespace(table string) string { return s.database + "." + table }

func (s *session) addDataOperation(table string, operation protocol.Operation) {
	row := target{s.getNamespace(table), string(operation.Key)}
	wholeTable := target{namespace: row.namespace}
	operation.Namespace = []byte(row.namespace)
	if operation.Kind == protocol.KindRead {
		// The transaction's own writes say nothing about those of other clients.
		if s.written[row] || s.written[wholeTable] {
			operation.Value = protocol.Value{}
		}
		operation.MayBeStale = s.usesSnapshot
		s.addOperation(operation)
		return
	}
	if row == wholeTable && s.written[row] && len(s.uncommitted) >= maxUncommittedCount {
		return
	}
	s.markWritten(row)
	s.addUncommitted(operation)
}

func (t *transaction) addUncommitted(operation protocol.Operation) {
	const operationSize = 200
	t.uncommitted = append(t.uncommitted, operation)
	t.uncommittedSize += operationSize + len(operation.Key) + len(operation.Value.Bytes) + len(operation.Previous.Bytes)
}

func (t *transaction) markWritten(row target) {
	if t.written == nil {
		t.written = map[target]bool{}
	}
	t.written[row] = true
}

// lockRow records the lock that makes other writers of the row wait for this transaction.
func (s *session) lockRow(table string, key []byte) {
	name := target{lockNamespace, s.getNamespace(table) + ":" + string(key)}
	if s.written[name] {
		return
	}
	s.markWritten(name)
	lock := protocol.Operation{Kind: protocol.KindLock, Namespace: []byte(name.namespace), Key: []byte(name.key)}
	s.locks, s.request.IsBlocking = append(s.locks, lock), true
	s.addOperation(lock)
}

func (s *session) endTransaction(isCommitted bool) {
	if isCommitted {
		s.request.Operations = append(s.request.Operations, s.uncommitted...)
	}
	for _, lock := range s.locks {
		lock.Kind = protocol.KindUnlock
		s.addOperation(lock)
	}
	s.transaction = transaction{}
}
