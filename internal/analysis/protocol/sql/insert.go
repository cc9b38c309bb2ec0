package sql

import (
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// insertedRow is a row that INSERT proposed, or one that it returned.
type insertedRow struct {
	proposed, returned row
}

// listValues returns the known columns of the row after the statement, if it was inserted.
func (r insertedRow) listValues() row {
	values := slices.Clone(r.proposed)
	for _, returned := range r.returned {
		if existing := values.findCell(returned.column); existing != nil {
			*existing = returned
		} else {
			values = append(values, returned)
		}
	}
	return values
}

// listProposedRows returns nil unless the statement spells out its rows and their columns.
func (a *access) listProposedRows() (rows []insertedRow) {
	if len(a.table.Rows)*len(a.table.Columns) > maxCellCount {
		return nil
	}
	for _, operands := range a.table.Rows {
		if len(operands) != len(a.table.Columns) {
			return nil
		}
		proposed := make(row, len(operands))
		for index, operand := range operands {
			proposed[index] = cell{column: a.table.Columns[index], datum: a.execution.evaluateOperand(operand)}
		}
		rows = append(rows, insertedRow{proposed: proposed})
	}
	return rows
}

// listInsertedRows returns nil if the rows are not known. isCertain means that the statement wrote all of them.
func (a *access) listInsertedRows() (rows []insertedRow, isCertain bool) {
	rows = a.listProposedRows()
	returned, _ := a.execution.listReturnedRows(a.table)
	switch conflict := a.table.Conflict; {
	case len(returned) > 0 && len(returned) == a.rowCount:
		if len(rows) != len(returned) {
			rows = make([]insertedRow, len(returned))
		}
		for index := range rows {
			rows[index].returned = returned[index]
		}
		return rows, true
	case a.execution.InsertID != 0 && len(rows) == 1 && a.rowCount == 1 && a.generatesIdentity(rows[0].proposed) && conflict != syntax.ConflictUpdate:
		column := a.findIdentityColumn(rows[0].proposed)
		if column == "" {
			column = "id"
		}
		rows[0].returned = row{{column: column, datum: Datum{strconv.FormatInt(a.execution.InsertID, 10), ClassText}}}
	case a.Dialect.IsMySQL && conflict >= syntax.ConflictUpdate: // a replaced row counts twice, and an unchanged one not at all
		return rows, a.rowCount > 0
	}
	return rows, a.rowCount == len(rows)
}

// generatesIdentity reports whether the server may have taken the row's ID from a sequence.
func (a *access) generatesIdentity(proposed row) bool {
	identity := proposed.findCell(a.findIdentityColumn(proposed))
	return identity == nil || identity.datum.Class <= ClassNull || a.Dialect.IsMySQL && identity.datum.Text == "0"
}

// listInsertedKeys returns the keys of a row, or none. isUnique means that no other row can have the first.
func (a *access) listInsertedKeys(values row) (keys []footprint, isUnique bool) {
	addKey := func(columns ...string) {
		if key := a.selectKey(values, columns...); key.key != nil && !slices.ContainsFunc(keys, key.hasSameKey) {
			keys = append(keys, key)
		}
	}
	addKey(a.table.ConflictColumns...)
	addKey(a.findIdentityColumn(values))
	// A write of the first column adds a row to those that have its value, which is right even if there are others.
	if isUnique = len(keys) > 0; len(values) > 0 && (isNameColumn(values[0].column) && a.table.Conflict < syntax.ConflictUpdate ||
		!isUnique && !strings.HasSuffix(values[0].column, "_id")) {
		addKey(values[0].column)
	}
	return keys, isUnique
}

func (a *access) listValueConstraints(values row) (constraints []protocol.Constraint) {
	for _, current := range values[:min(len(values), maxConstraintCount)] {
		if selector, isKnown := current.datum.getSelector(a.Dialect.IsMySQL); isKnown && !a.execution.HasWarnings {
			constraints = append(constraints, protocol.Constraint{Column: current.column, Values: [][]byte{selector}})
		}
	}
	return constraints
}

// isArbiter reports whether key is the only one on which the row can have conflicted.
func (a *access) isArbiter(key footprint, inserted insertedRow) bool {
	if columns := a.table.ConflictColumns; columns != nil {
		return key.key != nil && !slices.ContainsFunc(columns, func(column string) bool { return !key.isKeyColumn(column) })
	}
	// Any unique column can conflict. One that the statement then assigns is taken not to be unique.
	return key.key != nil && !slices.ContainsFunc(inserted.proposed, func(proposed cell) bool {
		return !key.isKeyColumn(proposed.column) && a.findAssignment(proposed.column) == nil
	})
}

func (a *access) applyInsert() {
	rows, isCertain := a.listInsertedRows()
	a.addSequenceStep(rows)
	if a.rowCount != 0 && (a.table.Columns == nil || slices.ContainsFunc(a.table.Columns, a.isReference)) {
		a.addReferenceCheck()
	}
	if len(rows) == 0 {
		rows, isCertain = []insertedRow{{}}, false
	}
	mayHaveConflicted := a.table.Conflict == syntax.ConflictIgnore && (!isCertain || len(a.table.Rows) != a.rowCount)
	if mayHaveConflicted || a.rowCount == 0 {
		a.addConflictReads(a.listProposedRows())
	}
	if a.rowCount == 0 {
		return
	}
	for _, inserted := range rows {
		if a.table.Conflict == syntax.ConflictUpdate {
			a.addUpsert(inserted, isCertain)
		} else {
			a.addInsertedRow(inserted, isCertain)
		}
	}
	if a.table.Conflict == syntax.ConflictReplace {
		a.addCascade()
	}
}

// addConflictReads adds the reads of the rows that may have kept the proposed ones out.
func (a *access) addConflictReads(rows []insertedRow) {
	var reads []protocol.Operation
	for _, inserted := range rows {
		keys, _ := a.listInsertedKeys(inserted.proposed)
		if len(keys) == 0 || !a.isArbiter(keys[0], inserted) {
			reads = nil
			break
		}
		read := a.newOperation(protocol.KindRead, keys[0], "")
		if a.rowCount == 0 {
			read.Value = protocol.NewExistence(true)
		}
		reads = append(reads, read)
	}
	if reads == nil {
		reads = append(reads, a.newOperation(protocol.KindRead, footprint{}, ""))
	}
	for _, read := range reads {
		if a.rowCount == 0 && a.table.Conflict != syntax.ConflictFail {
			read.Rejection = protocol.RejectionDuplicate
		}
		a.addRead(read)
	}
}

func (a *access) addInsertedRow(inserted insertedRow, isCertain bool) {
	values := inserted.listValues()
	keys, isUnique := a.listInsertedKeys(values)
	constraints := a.listValueConstraints(values)
	if a.table.Conflict == syntax.ConflictReplace { // the replaced row had other values
		constraints = nil
	}
	if len(keys) == 0 {
		keys, isCertain, values = []footprint{{}}, false, nil
	}
	for index, key := range keys {
		key = key.addConstraints(constraints)
		// The columns that are not listed get their defaults, so the whole row is written first.
		rowWrite := a.newOperation(protocol.KindWrite, key, "")
		rowWrite.Value, rowWrite.IsUncertain = protocol.NewExistence(true), !isCertain
		rowWrite.InsertsRow = a.table.Conflict != syntax.ConflictReplace && key.isKeyColumn(a.findIdentityColumn(values)) && isCertain
		if a.table.Conflict == syntax.ConflictIgnore && isUnique && index == 0 {
			rowWrite.Kind, rowWrite.Previous = protocol.KindLock, protocol.NewExistence(false)
		}
		writes := []protocol.Operation{rowWrite}
		for _, current := range values {
			if !key.isKeyColumn(current.column) {
				write := a.newOperation(protocol.KindWrite, key, current.column)
				write.Value, write.IsUncertain = a.getWrittenValue(current.datum), !isCertain
				writes = append(writes, write)
			}
		}
		if a.lockRows(key, syntax.LockExclusive, isCertain && isUnique && index == 0) {
			a.deferRead(a.newOperation(protocol.KindRead, key, ""))
		}
		a.addWrites(key, writes)
	}
}

// addUpsert adds a row that was either inserted or updated.
func (a *access) addUpsert(inserted insertedRow, isCertain bool) {
	keys, _ := a.listInsertedKeys(inserted.listValues())
	isReturned := a.findIdentityColumn(inserted.returned) != ""
	if len(keys) == 0 || !isReturned && !a.isArbiter(keys[0], inserted) {
		isCertain, keys = false, append(keys, footprint{})
	}
	for index, key := range keys {
		// The row that conflicted on the first key may have another ID than the proposed one.
		isKeyCertain := isCertain && (index == 0 && a.isArbiter(key, inserted) || key.isKeyColumn(a.findIdentityColumn(inserted.returned)))
		rowWrite := a.newOperation(protocol.KindWrite, key, "")
		// The columns that it does not name change only if the row is new.
		rowWrite.Value, rowWrite.IsUncertain, rowWrite.IsIndirect = protocol.NewExistence(true), true, key.key != nil && isKeyCertain
		writes := []protocol.Operation{rowWrite}
		if key.key != nil {
			writes = append(writes, a.listUpsertWrites(key, inserted, isKeyCertain)...)
		}
		if a.lockRows(key, syntax.LockExclusive, isKeyCertain) {
			a.deferRead(a.newOperation(protocol.KindRead, key, ""))
		}
		a.addWrites(key, writes)
	}
}

func (a *access) listUpsertWrites(key footprint, inserted insertedRow, isCertain bool) (writes []protocol.Operation) {
	values := inserted.listValues()
	for _, assignment := range a.table.Assignments {
		if values.findCell(assignment.Column) == nil {
			values = append(values, cell{column: assignment.Column})
		}
	}
	for _, current := range values {
		if key.isKeyColumn(current.column) {
			continue
		}
		write, assignment := a.newOperation(protocol.KindWrite, key, current.column), a.findAssignment(current.column)
		write.Value, write.IsUncertain = a.getWrittenValue(current.datum), !isCertain
		a.markRelativeWrite(&write, assignment, key, current.datum)
		switch {
		case inserted.returned.findCell(current.column) != nil:
			write.IsIndirect = assignment == nil
		case assignment == nil: // it is written only if the row is new, which the write of the row covers
			continue
		case assignment.DeltaSign != 0 || assignment.Operand.Kind != syntax.OperandInserted && a.execution.evaluateOperand(assignment.Operand) != current.datum:
			write.Value = protocol.Value{}
		}
		writes = append(writes, write)
	}
	return writes
}

// addSequenceStep adds the use of the table's sequence, which takes effect at once and is never rolled back.
func (a *access) addSequenceStep(rows []insertedRow) {
	proposed := a.listProposedRows()
	if len(proposed) > 0 && !a.generatesIdentity(proposed[0].proposed) || a.Dialect.IsMySQL && a.rowCount > 0 && a.execution.InsertID == 0 && len(a.execution.Rows) == 0 {
		return
	}
	step := newSequenceOperation(protocol.KindWrite, string(a.namespace))
	step.IsUncertain, step.IsIndirect = true, true
	var first, last int64
	for index, inserted := range rows {
		identity := inserted.returned.findCell(a.findIdentityColumn(inserted.returned))
		if identity == nil || a.table.Conflict != syntax.ConflictFail || len(proposed) == 0 {
			break
		}
		var isInteger bool
		if last, isInteger = parseInteger(identity.datum.Text); index == 0 {
			first = last
		}
		if isInteger && index == len(rows)-1 && last-first == int64(index) {
			step.Kind, step.IsUncertain, step.Delta = protocol.KindCounter, false, int64(len(rows))
			step.Previous, step.Value = formatInteger(first-1), formatInteger(last)
		}
	}
	a.addOperation(step)
}

// newSequenceOperation takes the namespace of a sequence, or of the table that owns it.
func newSequenceOperation(kind protocol.Kind, namespace string) protocol.Operation {
	return protocol.Operation{Kind: kind, Namespace: []byte(protocol.SequenceNamespace + ":" + strings.TrimSuffix(namespace, "_id_seq")), Key: []byte("last")}
}
