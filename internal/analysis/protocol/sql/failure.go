package sql

import (
	"maps"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// applyFailure adds what a failed statement has observed of a table.
func (a *access) applyFailure() {
	failure, isTarget := a.execution.Failure, a.table.Action != syntax.ActionRead || a.table.Lock != syntax.LockNone
	covering, proposed := a.listCoveringFootprints(), a.listProposedRows()
	if a.table.Action == syntax.ActionInsert {
		covering = a.listProposedFootprints(proposed)
		if len(proposed) == 0 || a.generatesIdentity(proposed[0].proposed) { // it may have used up an ID
			step := newSequenceOperation(protocol.KindRead, string(a.namespace))
			step.IsIndirect = true
			a.addOperation(step)
		}
	}
	rejection := failure.Rejection
	switch {
	case rejection == protocol.RejectionDeadlock || rejection == protocol.RejectionLocked:
		a.addLockFailure(covering)
		return
	case !isTarget, rejection == protocol.RejectionConstraint && failure.Table != "" && failure.Table != a.table.Name:
		rejection = protocol.RejectionNone
	case rejection == protocol.RejectionDuplicate:
		read := a.newOperation(protocol.KindRead, a.findDuplicateKey(proposed), "")
		read.IsFailedUpsert = !a.Dialect.IsMySQL && a.table.Conflict != syntax.ConflictFail
		if read.Rejection = rejection; read.Key != nil {
			read.Value = protocol.NewExistence(true)
		}
		if a.addRead(read); a.table.Action == syntax.ActionInsert {
			return
		}
		rejection = protocol.RejectionNone
	}
	for _, rows := range covering {
		read := a.newOperation(protocol.KindRead, rows, "")
		read.Rejection = rejection
		a.addRead(read)
	}
}

// listProposedFootprints returns the keys of the rows of INSERT, or the table.
func (a *access) listProposedFootprints(proposed []insertedRow) (covering []footprint) {
	for _, inserted := range proposed {
		keys, _ := a.listInsertedKeys(inserted.proposed)
		if len(keys) == 0 || !a.isArbiter(keys[0], inserted) {
			return []footprint{{}}
		}
		covering = append(covering, keys[0])
	}
	if covering == nil {
		return []footprint{{}}
	}
	return covering
}

// findDuplicateKey returns the whole table unless the error names the key.
func (a *access) findDuplicateKey(proposed []insertedRow) footprint {
	failure := a.execution.Failure
	columns := failure.Columns
	if columns == nil && len(proposed) > 0 {
		columns = []string{a.findIdentityColumn(proposed[0].proposed)}
	}
	if len(columns) != len(failure.Values) || failure.Table != "" && failure.Table != a.table.Name {
		return footprint{}
	}
	var values row
	for index, column := range columns {
		values = append(values, cell{column: column, datum: Datum{failure.Values[index], ClassUntyped}})
	}
	// The error may show a part or a function of the value, or name an index instead of its column. Two proposed rows may also conflict with each other.
	key, matchCount := a.selectKey(values, columns...), 0
	for _, inserted := range proposed {
		if other := a.selectKey(inserted.proposed, columns...); other.hasSameKey(key) || other.key == nil && len(proposed) > 1 {
			matchCount++
		}
	}
	if matchCount != 1 {
		return footprint{}
	}
	return key
}

// addLockFailure adds the locks for one of which the statement has waited in vain.
func (a *access) addLockFailure(covering []footprint) {
	if a.Dialect.IsMySQL && !a.hasIdentity { // see lockScannedRows
		covering = []footprint{{}}
	}
	for _, rows := range covering {
		read := a.newLock(protocol.KindRead, rows)
		if read.Rejection = a.execution.Failure.Rejection; len(covering) == 1 && len(a.execution.Tables) == 1 && rows.key != nil &&
			a.table.Action != syntax.ActionDelete { // a cascade may wait for another row
			read.Value = protocol.NewExistence(true)
		}
		a.addOperation(read)
	}
	a.request.IsBlocking = true
}

// AddFailure adds the reads that an error implies beside those of the tables that its statement names.
// Execute calls it; a decoder does so for an error that belongs to no statement.
func (s *Session) AddFailure(failure *Failure) {
	var namespaces []string
	if failure.InvolvesTransaction {
		namespaces = slices.Sorted(maps.Keys(s.usedTables))
	} else if failure.Table != "" && failure.Rejection == protocol.RejectionConstraint {
		namespaces = []string{s.qualifyName(failure.Table)}
	}
	for _, namespace := range namespaces {
		s.addOperation(protocol.Operation{Kind: protocol.KindRead, Namespace: []byte(namespace), Rejection: failure.Rejection})
	}
}

// addPartialEffect covers what a failed statement may leave behind: the batches that a procedure has committed, the first
// tables of a DROP, an invalid index, the first rows of a table without transactions, or a used ID.
func (s *Session) addPartialEffect(e *Execution) {
	mayCommit := !s.isOpen && (e.Kind == syntax.KindDefinition || e.Kind == syntax.KindUnknown && !s.Dialect.IsMySQL && e.mayHaveCommitted())
	// Only InnoDB has the errors of row locks.
	mayKeepRows := s.Dialect.IsMySQL && slices.ContainsFunc(e.Tables, func(table *syntax.Table) bool { return isModified(table) && len(table.Rows) != 1 }) &&
		!slices.Contains([]protocol.Rejection{protocol.RejectionDeadlock, protocol.RejectionLocked, protocol.RejectionSerialization}, e.Failure.Rejection)
	if mayCommit || mayKeepRows || slices.ContainsFunc(e.Calls, func(call syntax.Call) bool { return call.Name == "nextval" || call.Name == "setval" }) {
		s.request.PossibleOperations = append(s.request.PossibleOperations,
			protocol.Operation{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsUncertain: true, IsIndirect: true})
		s.request.MayHaveCommitted = e.Kind == syntax.KindUnknown
	}
}

// mayHaveCommitted reports whether a failed statement may have reached a COMMIT. The body of a block is among its literals.
func (e *Execution) mayHaveCommitted() bool {
	return !e.Failure.IsUnresolved && (!e.Failure.IsInBlock || len(e.Literals) == 0 || slices.ContainsFunc(e.Literals, func(literal syntax.Literal) bool {
		body := strings.ToLower(literal.Text)
		return literal.IsOpaque || strings.Contains(body, "commit") || strings.Contains(body, "call")
	}))
}
