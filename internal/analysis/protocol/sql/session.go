// Package sql turns executed SQL statements into operations, for the decoders of PostgreSQL and MySQL.
//
// A decoder gives a Session each statement with what the reply shows of its result. The Session follows
// transactions, savepoints, snapshots, locks and settings. Reads and locks belong to the request of their
// statement, and writes to the request that commits them.
//
// The namespace of an operation is "database.table", its key is a row such as "id=7", and its field is a
// column. The traffic does not show the schema, so a key means "the rows that have these values". It gets
// a value only if the reply shows that it is one row, or if it includes an identity column such as id.
// Everything else is a predicate or a table. What triggers and foreign keys may do is added as indirect
// writes, and a statement that is not understood reads and may write the whole component.
package sql

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// MaxPreparedCount bounds the prepared statements of a connection.
const MaxPreparedCount = 1 << 16

// Session is the state of one connection. Every method but SetInitialSetting adds to the request of StartRequest.
type Session struct {
	Dialect  syntax.Dialect
	Database string
	// OnColumnValue is protocol.Conversation.OnColumnValue.
	OnColumnValue func(column, value string) bool `snapshot:"-"`

	request *protocol.Request
	// firstOperationIndex is where the operations of the open transaction start in request.
	firstOperationIndex int
	hasStatement        bool // of request
	server              *protocol.Server
	transactionCount    uint32
	resetSettings       settings
	sessionLocks        map[string]*heldLock
	prepared            map[string]syntax.Instance // by PREPARE
	cursors             map[string]*Execution      // by DECLARE, only for OnColumnValue
	// aborted is the transaction of the last AbortTransaction, without its locks.
	aborted *transaction
	settings
	transaction
}

// ResumeAfterGap returns the session that follows a gap in the recording. It keeps the settings, and
// assumes that a transaction may be open that has written anything and has a snapshot of any age.
func (s *Session) ResumeAfterGap() Session {
	resumed := Session{Dialect: s.Dialect, Database: s.Database, OnColumnValue: s.OnColumnValue, server: s.server, transactionCount: s.transactionCount, resetSettings: s.resetSettings, settings: s.settings}
	resumed.hasGap, resumed.mayHaveSnapshot = true, true
	resumed.addUnknownWrite()
	return resumed
}

// SetReplica records whether the server applies the writes of another one.
func (s *Session) SetReplica(isReplica bool) {
	if isReplica || s.server != nil {
		s.server = &protocol.Server{IsReplica: isReplica}
	}
}

// IsInTransaction reports whether a transaction is open.
func (s *Session) IsInTransaction() bool { return s.isOpen }

// StartRequest makes request the one that collects the operations. It takes over the memory of the previous one.
func (s *Session) StartRequest(request *protocol.Request) {
	if s.request != nil && request.Operations == nil {
		request.Operations = protocol.ReuseOperations(s.request.Operations)
	}
	if s.request, s.firstOperationIndex, s.hasStatement = request, 0, false; s.isOpen {
		request.Transaction.ID = s.transactionCount
	}
}

// FinishRequest completes the request. hasError means that its reply ends with an error.
func (s *Session) FinishRequest(hasError bool) {
	request := s.request
	readCount := len(s.deferredReads)
	for index := s.reportedLockCount; index < len(s.locks); index++ {
		s.deferredReads = append(s.deferredReads, s.locks[index].acquisition)
	}
	request.Operations = slices.Insert(request.Operations, s.firstOperationIndex, s.deferredReads[:readCount]...)
	request.Operations = slices.Insert(request.Operations, s.firstOperationIndex, s.deferredReads[readCount:]...)
	s.reportedLockCount, s.deferredReads, request.Server = len(s.locks), protocol.ReuseOperations(s.deferredReads), s.server
	if s.isOpen && request.Transaction.ID == s.transactionCount {
		request.Transaction.Isolation = s.getIsolation()
	}
	if hasError && request.Outcome == protocol.OutcomeAcknowledged && !slices.ContainsFunc(request.Operations, func(operation protocol.Operation) bool {
		isSequenceStep := operation.IsIndirect && bytes.HasPrefix(operation.Namespace, []byte(protocol.SequenceNamespace+":")) // no rollback undoes it
		return operation.Kind.IsMutation() && operation.Kind != protocol.KindUnlock && !isSequenceStep
	}) {
		request.Outcome = protocol.OutcomeFailed
	}
	if request.Outcome == protocol.OutcomeFailed && !s.hasStatement && len(request.Operations) == 0 { // such as a refused login
		request.Operations = append(request.Operations, protocol.NewStateRead())
	}
}

// AddLogin orders a login after the definition of its user and database.
func (s *Session) AddLogin() {
	s.request.PossibleOperations = []protocol.Operation{protocol.NewStateRead()}
	s.request.PossibleOperations[0].IsLogin = true
}

// Reset does what the end of the session does.
func (s *Session) Reset() {
	s.EndTransaction(false)
	s.releaseSessionLocks(true)
	s.releaseSessionLocks(false)
	s.settings, s.prepared = s.resetSettings, nil
}

// Disconnect implements protocol.Disconnecter.
func (s *Session) Disconnect(request *protocol.Request) {
	s.StartRequest(request)
	s.Reset()
	s.FinishRequest(false)
}

// Prepare notes that the server has analyzed a statement, for which PostgreSQL takes the transaction's snapshot.
func (s *Session) Prepare(statement *syntax.Statement) {
	switch statement.Kind {
	case syntax.KindData, syntax.KindDefinition, syntax.KindUnknown, syntax.KindPrepare, syntax.KindExecute:
		if !s.Dialect.IsMySQL {
			s.takeSnapshot()
		}
	default:
	}
}

func (s *Session) addOperation(operation protocol.Operation) {
	s.request.Operations = append(s.request.Operations, operation)
}

// qualifyName prefixes a table, channel or advisory lock with its database.
func (s *Session) qualifyName(name string) string { return s.Database + "." + name }

// AddDelivery adds the arrival of a notification.
func (s *Session) AddDelivery(channel, payload string) {
	s.addOperation(s.newChannelOperation(protocol.KindDeliver, channel, protocol.NewValue([]byte(payload))))
}

func (s *Session) newChannelOperation(kind protocol.Kind, channel string, payload protocol.Value) protocol.Operation {
	return protocol.Operation{Kind: kind, Namespace: []byte(protocol.ChannelNamespace), Key: []byte(s.qualifyName(channel)), Value: payload}
}

// Execute adds the operations of a statement. It does not end a transaction that the statement did not end explicitly.
func (s *Session) Execute(e *Execution) {
	if e.Kind == syntax.KindExecute {
		s.resolvePrepared(e)
	}
	if s.OnColumnValue != nil {
		s.ResolveCursor(e)
		e.VisitColumnValues(s.OnColumnValue)
	}
	s.request.Action |= e.RequestAction
	s.request.TrialConstraints |= e.GetTrialConstraints()
	// In MySQL, the start of a trial would release the locks of LOCK TABLES.
	isUndoable := e.Kind == syntax.KindData && !e.CallsUnknownFunction && len(e.Calls) == 0 && e.TemporaryTable == "" && len(e.Tables) > 0 &&
		(!s.Dialect.IsMySQL || len(s.sessionLocks) == 0) && (e.Failure == nil || !e.Failure.IsUnexecuted)
	s.request.IsUndoable, s.hasStatement = isUndoable && (s.request.IsUndoable || !s.hasStatement), true
	if e.Failure != nil && e.Failure.IsUnexecuted {
		return
	}
	s.Prepare(e.Statement)
	if s.Dialect.IsMySQL && !e.SkipsImplicitCommit && (e.Kind == syntax.KindDefinition && !e.DropsTemporaryTables || e.Kind == syntax.KindLockTables || e.Kind == syntax.KindBegin) {
		s.commitImplicitly(e.Kind != syntax.KindDefinition)
	}
	if e.Kind == syntax.KindUnknown || e.CallsUnknownFunction {
		s.applyUnknownStatement(e)
	} else if len(e.Tables)+len(e.Calls) == 0 && (e.Kind == syntax.KindData || e.Kind == syntax.KindNoEffect || e.Kind == syntax.KindSet || e.Kind == syntax.KindPrepare) {
		// It may depend on a setting, a privilege or the catalog.
		s.addOperation(protocol.NewStateRead())
	}
	s.applyTables(e)
	for _, call := range e.Calls {
		s.applyCall(e, call)
	}
	if e.Failure != nil {
		s.AddFailure(e.Failure)
		s.addPartialEffect(e)
		return
	}
	s.applyCommand(e)
	s.applySettings(e)
	s.learnSetting(e)
	if e.TakesSnapshot {
		s.takeSnapshot()
	}
}

func (s *Session) resolvePrepared(e *Execution) {
	var parameters []Datum
	for _, argument := range e.Arguments {
		parameters = append(parameters, e.evaluateOperand(argument))
	}
	prepared, isKnown := s.prepared[e.Name]
	if !isKnown || e.CallsUnknownFunction || len(e.Calls) > 0 {
		prepared.Statement = &syntax.Statement{}
	}
	e.Instance, e.Parameters = prepared, parameters
}

// commitImplicitly is what MySQL does before some statements.
func (s *Session) commitImplicitly(unlocksTables bool) {
	if s.isOpen || len(s.undecided) > 0 {
		s.EndTransaction(true)
	}
	if unlocksTables {
		s.releaseSessionLocks(true)
	}
}

func (s *Session) applyUnknownStatement(e *Execution) {
	read := protocol.Operation{Kind: protocol.KindRead, Extent: protocol.ExtentComponent, MayBeStale: s.usesSnapshot()}
	s.mayHaveSnapshot = s.Dialect.IsMySQL && s.isOpen && !s.hasSnapshot
	if e.Failure != nil {
		read.Rejection = e.Failure.Rejection
	}
	// A procedure may commit before it fails, and in MySQL its earlier statements are not undone.
	if s.addOperation(read); e.Failure == nil || s.Dialect.IsMySQL {
		const maxSearchedSize = 1 << 10
		text := bytes.ToLower(s.request.Send.Bytes[:min(len(s.request.Send.Bytes), maxSearchedSize)])
		s.request.MayCloseConnections = bytes.Contains(text, []byte("pg_terminate_backend")) || s.Dialect.IsMySQL && bytes.Contains(text, []byte("kill "))
		s.request.HasUnknownEffects = true
		s.addUnknownWrite()
	}
}

func (s *Session) addUnknownWrite() {
	s.hasUnknownEffects = true
	s.addUncommitted(protocol.Operation{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsUncertain: true})
}

func (s *Session) applyTables(e *Execution) {
	for _, table := range e.Tables {
		if s.isTemporary(table) || e.DropsTemporaryTables {
			if s.Dialect.IsMySQL && e.isConsistentRead(table) && e.mayReadInnoDBRow(table, s.Database) { // only if its engine is InnoDB and not MEMORY
				s.mayHaveSnapshot = s.isOpen && !s.hasSnapshot
			}
			continue
		}
		current := access{Session: s, execution: e, table: table, schemaPrefix: s.getSchemaPrefix(table), rowCount: -1}
		if current.namespace = []byte(s.qualifyName(table.Name)); s.Dialect.IsMySQL {
			current.namespace = []byte(cmp.Or(table.Schema, s.Database) + "." + table.Name)
		}
		if table.IsCounted && e.Failure == nil {
			current.rowCount = e.RowCount
		}
		if s.usedTables == nil {
			s.usedTables = map[string]bool{}
		}
		if len(s.usedTables) < maxUncommittedCount && !s.usedTables[string(current.namespace)] {
			s.usedTables[string(current.namespace)] = true
		}
		current.applyAction()
	}
	if e.Kind == syntax.KindDefinition && e.Failure == nil && len(e.Tables) == 0 {
		s.addUncommitted(protocol.Operation{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsUncertain: true})
	} else if e.Kind == syntax.KindDefinition && len(e.Tables) == 0 && s.isOpen { // it may have waited for another change of the catalog
		s.addOperation(protocol.NewStateRead())
		s.request.IsBlocking = true
	}
}

func (a *access) applyAction() {
	if a.table.Action != syntax.ActionInsert {
		a.evaluateConditions()
	}
	a.request.IsBlocking = a.request.IsBlocking || a.table.Action != syntax.ActionRead || a.table.Lock != syntax.LockNone
	if a.Dialect.IsMySQL && a.execution.isConsistentRead(a.table) && !a.bypassesSnapshot() {
		a.takeSnapshot()
	}
	switch action := a.table.Action; {
	case a.execution.Failure != nil:
		a.applyFailure()
	case a.execution.Kind == syntax.KindLockTables:
		a.applyTableLock()
	case action == syntax.ActionRead:
		a.applyQuery()
	case action == syntax.ActionInsert:
		a.applyInsert()
	case action == syntax.ActionUpdate, action == syntax.ActionDelete:
		a.applyModification()
	default:
		a.applyTableWrite()
	}
}

func (s *Session) applyCall(e *Execution, call syntax.Call) {
	var result Datum
	if len(e.Rows) == 1 && call.ResultIndex >= 0 && call.ResultIndex < len(e.Rows[0]) {
		result = e.Rows[0][call.ResultIndex]
	}
	var arguments [3]Datum
	for index := range min(len(arguments), len(call.Arguments)) {
		arguments[index] = e.evaluateOperand(call.Arguments[index])
	}
	switch call.Name {
	case "nextval", "setval":
		s.applySequenceCall(call.Name, arguments[0], result, e.Failure != nil)
	case "pg_notify":
		publication := s.newChannelOperation(protocol.KindPublish, arguments[0].Text, protocol.Value{})
		if arguments[0].Class == ClassUnknown {
			publication.Key, publication.IsUncertain = nil, true
		} else if publication.IsUncertain = call.ResultIndex < 0; arguments[1].Class != ClassUnknown {
			publication.Value = protocol.NewValue([]byte(arguments[1].Text))
		}
		if e.Failure == nil {
			s.addUncommitted(publication)
		}
	case "set_config":
		if e.Failure == nil {
			s.applySetting(arguments[0].Text, arguments[1].Text, arguments[2].Text != "" && arguments[2].Text[0] == 't')
		}
	default:
		s.applyLockCall(e, call, result)
	}
}

func (s *Session) applySequenceCall(function string, name, result Datum, isFailed bool) {
	step := newSequenceOperation(protocol.KindWrite, s.qualifyName(getUnqualifiedName(name.Text)))
	if name.Class == ClassUnknown {
		step = protocol.Operation{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsIndirect: true}
	}
	switch number, isInteger := parseInteger(result.Text); {
	case isFailed:
		step.Kind = protocol.KindRead
	case !isInteger || name.Class == ClassUnknown:
		step.IsUncertain = true
	case function == "nextval":
		step.Kind, step.Delta, step.Previous, step.Value = protocol.KindCounter, 1, formatInteger(number-1), formatInteger(number)
		step.IsIndirect = true // the increment and the cache of the sequence are not known
	}
	s.addOperation(step)
}

func getUnqualifiedName(name string) string {
	return strings.Trim(name[strings.LastIndexByte(name, '.')+1:], `"`)
}

// applyCommand handles the statements that change the session.
func (s *Session) applyCommand(e *Execution) {
	switch e.Kind {
	case syntax.KindBegin:
		s.BeginTransaction()
	case syntax.KindCommit, syntax.KindRollback:
		isolation := s.isolation
		if e.Kind == syntax.KindRollback && e.HasWarnings { // MySQL could not undo the writes to a table without transactions, such as MyISAM
			s.MarkWritesUncertain()
			s.request.Operations = append(s.request.Operations, s.uncommitted...)
		}
		if s.EndTransaction(e.Kind == syntax.KindCommit); e.IsChained {
			s.BeginTransaction()
			s.isolation = isolation
		}
	case syntax.KindShowSchema:
		s.addReferenceCheck()
	case syntax.KindPrepareTransaction: // any session may commit it later, or none
		s.request.Outcome = protocol.OutcomeUnknown
		s.EndTransaction(true)
	case syntax.KindFinishPrepared:
		s.addCascade()
	case syntax.KindSavepoint, syntax.KindReleaseSavepoint, syntax.KindRollbackToSavepoint:
		s.applySavepointStatement(e)
	case syntax.KindDiscard:
		switch e.Name {
		case "all":
			s.Reset()
		case "temp":
			s.changeTemporaryTables(func(tables map[string]bool) { clear(tables) })
		}
	case syntax.KindUse:
		s.Database = e.Name
	case syntax.KindListen:
		s.addUncommitted(s.newChannelOperation(protocol.KindSubscribe, e.Name, protocol.Value{}))
	case syntax.KindUnlockTables:
		s.releaseSessionLocks(true)
	case syntax.KindPrepare:
		if s.prepared == nil || len(s.prepared) >= MaxPreparedCount {
			s.prepared = map[string]syntax.Instance{}
		}
		s.prepared[e.Name] = syntax.Instance{Statement: e.Prepared, Literals: e.Literals, Text: e.Text, Dialect: e.Dialect}
	default:
		s.applyTemporaryTableChanges(e)
	}
}

func (s *Session) applyTemporaryTableChanges(e *Execution) {
	if e.TemporaryTable != "" {
		s.changeTemporaryTables(func(tables map[string]bool) { tables[e.TemporaryTable] = e.IsDroppedOnCommit })
	}
	for _, table := range e.Tables {
		if table.Action >= syntax.ActionAlter && s.isTemporary(table) { // ALTER may rename it
			s.changeTemporaryTables(func(tables map[string]bool) { delete(tables, table.Name) })
		}
	}
}
