package postgres

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// maxUncommittedCount bounds the operations and savepoints of an open transaction. Past it,
// each written table gets one uncertain write.
const maxUncommittedCount = 1 << 16

// target identifies a row, or a table if key is empty.
type target struct{ namespace, key string }

type savepoint struct {
	name                      string
	operationCount, lockCount int
}

// session turns executions into operations. Reads take effect in their own request. Writes
// become visible at the commit, so they are held until then.
type session struct {
	database   string
	request    *protocol.Request // collects the operations
	hasUnknown bool              // the request has a statement that is not understood
	settings
	temporaryTables map[string]bool
	// advisoryLocks counts the acquisitions of each held lock, of which only the first and the last release are visible to others.
	advisoryLocks map[string]int
	transaction
}

type transaction struct {
	isExplicit      bool
	spansRequests   bool   // a request has ended at a Flush
	isolationLevel  string // empty for the session's default
	uncommitted     []protocol.Operation
	uncommittedSize int
	savepoints      []savepoint
	written         map[target]bool
	locks           []string // of rows
}

func (s *session) addOperation(operation protocol.Operation) {
	s.request.Operations = append(s.request.Operations, operation)
}

func (s *session) applyExecution(e *execution) {
	s.hasUnknown = s.hasUnknown || e.callsUnknownFunction
	switch e.kind {
	case statementUnknown:
		s.hasUnknown = true
	case statementNoEffect:
	case statementBegin:
		s.isExplicit = true
		s.applySetting(settingIsolation, e.operand.text)
	case statementSet:
		s.applySetting(e.name, e.operand.text)
	case statementCreateTemporary:
		if s.temporaryTables == nil {
			s.temporaryTables = map[string]bool{}
		}
		s.temporaryTables[e.name] = true
	case statementPrepareTransaction: // any session may commit it later, or none
		s.request.Outcome = protocol.OutcomeUnknown
		s.endTransaction(e.tag != "ROLLBACK")
	case statementCommit, statementRollback:
		// COMMIT of a failed transaction is answered with ROLLBACK.
		s.endTransaction(e.kind == statementCommit && e.tag != "ROLLBACK")
	case statementSavepoint:
		s.savepoints = append(s.savepoints[max(len(s.savepoints)-maxUncommittedCount, 0):], savepoint{e.name, len(s.uncommitted), len(s.locks)})
	case statementRollbackToSavepoint, statementReleaseSavepoint:
		s.applySavepointStatement(e)
	case statementListen, statementNotify:
		operation := protocol.Operation{Kind: protocol.KindSubscribe, Namespace: []byte(protocol.ChannelNamespace), Key: []byte(s.qualifyName(e.name))}
		if e.kind == statementNotify {
			operation.Kind, operation.Value = protocol.KindPublish, e.evaluateOperand(e.operand)
		}
		s.addUncommitted(operation)
	case statementAdvisoryLock, statementAdvisoryUnlock:
		s.applyAdvisoryLock(e)
	case statementSelect, statementInsert, statementUpdate, statementDelete, statementTables:
		s.applyDataStatement(e)
	}
}

func (s *session) applySavepointStatement(e *execution) {
	for index, candidate := range slices.Backward(s.savepoints) {
		if candidate.name != e.name {
			continue
		}
		if s.savepoints = s.savepoints[:index]; e.kind == statementRollbackToSavepoint {
			s.savepoints = append(s.savepoints, candidate)
			s.abortSubtransaction()
		}
		return
	}
}

// abortSubtransaction undoes the work since the last savepoint, or all of it. The server does
// so at an error, and releases the row locks without waiting for ROLLBACK.
func (s *session) abortSubtransaction() {
	var last savepoint
	if len(s.savepoints) > 0 {
		last = s.savepoints[len(s.savepoints)-1]
	}
	s.uncommitted = s.uncommitted[:last.operationCount]
	s.releaseRowLocks(last.lockCount)
}

func (s *session) applyDataStatement(e *execution) {
	if e.kind != statementTables && s.temporaryTables[e.name] && e.schema == "" {
		return
	}
	var operations []protocol.Operation
	if e.kind != statementTables && len(s.written)+len(s.uncommitted) < maxUncommittedCount {
		operations = e.listRowOperations()
	}
	schemaPrefix := s.getSchemaPrefix(e.schema)
	keyColumns := schemaPrefix + e.formatKeyColumns()
	for _, operation := range operations {
		operation.KeyColumns = keyColumns
		if operation.Key != nil && (s.isExplicit || s.spansRequests) && (operation.Kind.IsMutation() && e.kind != statementInsert || e.locksRow && e.rowCount != 0) {
			s.lockRow(schemaPrefix+e.name, operation.Key)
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
		if s.temporaryTables[table] {
			continue
		}
		if e.rowCount == 0 && !e.hasCommonTable {
			s.addDataOperation(table, protocol.Operation{Kind: protocol.KindRead})
		} else { // it does not write every row that its target covers
			s.addDataOperation(table, protocol.Operation{Kind: protocol.KindWrite, IsUncertain: true})
		}
	}
}

// qualifyName prefixes a table, channel or advisory lock with its database.
func (s *session) qualifyName(name string) string { return s.database + "." + name }

func (s *session) addDataOperation(table string, operation protocol.Operation) {
	row := target{s.qualifyName(table), string(operation.Key)}
	wholeTable := target{namespace: row.namespace}
	operation.Namespace = []byte(row.namespace)
	if operation.Kind == protocol.KindRead {
		// The transaction's own writes say nothing about those of other clients.
		if s.written[row] || s.written[wholeTable] {
			operation.Value = protocol.Value{}
		}
		operation.MayBeStale = s.mayReadStale()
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

func (s *session) endTransaction(isCommitted bool) {
	if isCommitted {
		s.request.Operations = append(s.request.Operations, s.uncommitted...)
	}
	s.releaseRowLocks(0)
	s.transaction = transaction{}
}
