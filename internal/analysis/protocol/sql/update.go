package sql

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// applyModification adds the operations of UPDATE and DELETE.
func (a *access) applyModification() {
	a.lockScannedRows(syntax.LockExclusive)
	if a.rowCount == 0 {
		a.addUnreturnedReads(nil, false, protocol.RejectionCondition)
		a.addFailedComparison()
		return
	}
	changed, isCertain := a.listChangedRows()
	if !isCertain || !a.isOnlyRow() && (!a.hasIdentity || a.rowCount != len(a.keys)) {
		a.addUnreturnedReads(nil, false, protocol.RejectionNone)
	}
	for _, current := range changed {
		var writes []protocol.Operation
		if a.table.Action == syntax.ActionDelete {
			deletion := a.newOperation(protocol.KindDelete, current.footprint, "")
			deletion.Value, deletion.IsUncertain = protocol.NewExistence(false), !isCertain
			writes = append(writes, deletion)
		} else {
			writes = a.listColumnWrites(current, isCertain)
		}
		if a.lockRows(current.footprint, syntax.LockExclusive, isCertain) && isCertain {
			a.addPreviousReads(current, writes)
		}
		a.addWrites(current.footprint, writes)
	}
	if a.table.Action == syntax.ActionDelete {
		a.addCascade()
	} else if slices.ContainsFunc(a.table.Assignments, func(assignment syntax.Assignment) bool { return a.isReference(assignment.Column) }) {
		a.addReferenceCheck()
	}
}

// addFailedComparison adds the value that a row did not have, if the statement matched no row and compared one column.
func (a *access) addFailedComparison() {
	if len(a.keys) != 1 || !a.isExact || len(a.constraints) != len(a.keys[0].constraints)+1 {
		return
	}
	for _, constraint := range a.constraints {
		read := a.newOperation(protocol.KindRead, a.keys[0], constraint.Column)
		read.Previous, read.Rejection = a.getComparedValue(constraint.Column), protocol.RejectionCondition
		if !a.keys[0].isKeyColumn(constraint.Column) && read.Previous.State == protocol.StateKnown {
			a.addRead(read)
		}
	}
}

// listChangedRows returns footprints that cover the changed rows. isCertain means that each is one row, which was changed.
func (a *access) listChangedRows() (changed []returnedRow, isCertain bool) {
	rows, _ := a.execution.listReturnedRows(a.table)
	if slices.ContainsFunc(a.table.Assignments, func(assignment syntax.Assignment) bool { return isIdentityColumn(a.table.Name, assignment.Column) }) {
		a.addCascade()
		return []returnedRow{{footprint: footprint{constraints: a.listLastingConstraints()}}}, false
	}
	if identified, isComplete := a.identifyRows(rows); isComplete {
		return identified, true
	}
	switch {
	case a.isOnlyRow(), a.hasIdentity:
		isCertain = a.rowCount == len(a.keys)
	case len(a.keys) == 1 && a.rowCount == 1:
		// Other rows may have the key and fail the guard, but a comparison of versions presupposes a unique key.
		isCertain = a.isExact && slices.ContainsFunc(a.constraints, func(constraint protocol.Constraint) bool {
			return isVersionColumn(constraint.Column) || isNameColumn(constraint.Column) && a.keys[0].isKeyColumn(constraint.Column)
		})
	default:
		return []returnedRow{{footprint: footprint{constraints: a.listLastingConstraints()}}}, false
	}
	for _, key := range a.keys {
		changed = append(changed, returnedRow{footprint: key})
	}
	if len(rows) == 1 && len(changed) == 1 {
		changed[0].values = rows[0]
	}
	return changed, isCertain
}

// listLastingConstraints returns the constraints that the rows meet both before and after the statement.
func (a *access) listLastingConstraints() (lasting []protocol.Constraint) {
	for _, constraint := range a.constraints {
		if assignment := a.findAssignment(constraint.Column); assignment != nil {
			selector, isKnown := a.execution.evaluateOperand(assignment.Operand).getSelector(a.Dialect.IsMySQL)
			if !isKnown || assignment.DeltaSign != 0 || len(constraint.Values) == 0 {
				continue
			}
			if !slices.ContainsFunc(constraint.Values, func(value []byte) bool { return bytes.Equal(value, selector) }) {
				constraint.Values = append(slices.Clip(constraint.Values), selector)
			}
		} else if a.table.Action == syntax.ActionUpdate && isVersionColumn(constraint.Column) { // a trigger may increase it
			continue
		}
		lasting = append(lasting, constraint)
	}
	return lasting
}

func (a *access) getWrittenValue(datum Datum) protocol.Value {
	if a.execution.HasWarnings {
		return protocol.Value{}
	}
	return datum.getValue(a.Dialect.IsMySQL)
}

// listColumnWrites returns what UPDATE does to a row.
func (a *access) listColumnWrites(changed returnedRow, isCertain bool) []protocol.Operation {
	sideEffect := a.newOperation(protocol.KindWrite, changed.footprint, "")
	sideEffect.IsUncertain, sideEffect.IsIndirect = true, true
	writes := append(make([]protocol.Operation, 0, 1+len(a.table.Assignments)), sideEffect)
	for _, assignment := range a.table.Assignments {
		write := a.newColumnWrite(changed, assignment)
		if !isCertain {
			write.Kind, write.Delta, write.Previous, write.IsUncertain = protocol.KindWrite, 0, protocol.Value{}, true
		}
		writes = append(writes, write)
	}
	for _, returned := range changed.values {
		if a.findAssignment(returned.column) == nil && !changed.isKeyColumn(returned.column) {
			write := a.newOperation(protocol.KindWrite, changed.footprint, returned.column)
			write.Value, write.IsIndirect, write.IsUncertain = returned.datum.getValue(a.Dialect.IsMySQL), true, !isCertain
			writes = append(writes, write)
		}
	}
	return writes
}

func formatInteger(number int64) protocol.Value {
	return protocol.NewValue(strconv.AppendInt(nil, number, 10))
}

func (a *access) newColumnWrite(changed returnedRow, assignment syntax.Assignment) protocol.Operation {
	write := a.newOperation(protocol.KindWrite, changed.footprint, assignment.Column)
	write.Value = a.getWrittenValue(a.execution.evaluateOperand(assignment.Operand))
	if assignment.DeltaSign != 0 {
		if amount, isInteger := parseInteger(string(write.Value.Bytes)); isInteger && amount != 0 {
			write.Kind, write.Delta = protocol.KindCounter, assignment.DeltaSign*amount
		}
		// Adding 0, or an amount that is not known, may leave the value of an earlier write.
		write.Value, write.IsUncertain = protocol.Value{}, write.Kind != protocol.KindCounter
	}
	write.Previous = a.getComparedValue(assignment.Column)
	if returned := changed.values.findCell(assignment.Column); returned != nil {
		write.Value = returned.datum.getValue(a.Dialect.IsMySQL)
	} else if assignment.SetsInsertID && a.rowCount == 1 && a.execution.InsertID != 0 {
		write.Value = formatInteger(a.execution.InsertID)
	}
	if a.execution.IsUnchanged {
		write.Previous = write.Value
	}
	if write.Previous.State == protocol.StateKnown {
		if previous, isInteger := parseInteger(string(write.Previous.Bytes)); isInteger && write.Kind == protocol.KindCounter && write.Value.State == protocol.StateUnknown {
			write.Value = formatInteger(previous + write.Delta)
		}
		write.Kind, write.Delta = protocol.KindCompareAndSet, 0
	} else if result, isInteger := parseInteger(string(write.Value.Bytes)); isInteger && write.Kind == protocol.KindCounter {
		write.Previous = formatInteger(result - write.Delta)
	}
	a.markRelativeWrite(&write, &assignment, changed.footprint, Datum{})
	return write
}

// markRelativeWrite says how much of the previous value assignment keeps in row. inserted is the value that an INSERT proposed.
func (a *access) markRelativeWrite(write *protocol.Operation, assignment *syntax.Assignment, row footprint, inserted Datum) {
	if assignment == nil || !assignment.IsRelative || write.Kind != protocol.KindWrite {
		return
	}
	write.IsRelative, write.ReplacesParts = true, assignment.ReplacesParts
	for _, operand := range assignment.Parts {
		if path := a.execution.evaluateOperand(operand); path.Class != ClassUnknown {
			write.Parts += path.Text + protocol.PartTerminator
		}
	}
	for _, branch := range assignment.Branches {
		if isSelected, isKnown := a.evaluateBranch(branch, row, inserted); isSelected || !isKnown {
			write.IsRelative = branch.IsRelative || !isKnown
			return
		}
	}
}

// evaluateBranch reports whether branch applies to row, if its key and the constants of the statement show that.
func (a *access) evaluateBranch(branch syntax.Branch, row footprint, inserted Datum) (isSelected, isKnown bool) {
	if branch.NonNull != nil {
		value := inserted
		if branch.NonNull.Kind != syntax.OperandInserted {
			value = a.execution.evaluateOperand(*branch.NonNull)
		}
		return value.Class != ClassNull, value != Datum{}
	}
	for _, condition := range branch.Conditions {
		accepted, _ := a.evaluateList(condition)
		actual := findConstraint(row.constraints, condition.Column)
		if actual == nil || len(actual.Values) != 1 || len(accepted.Values) == 0 || a.findAssignment(condition.Column) != nil {
			return false, false
		} else if !slices.ContainsFunc(accepted.Values, func(value []byte) bool { return bytes.Equal(value, actual.Values[0]) }) {
			return false, true
		}
	}
	return true, true
}

// getComparedValue returns the value that a condition requires of the column.
func (a *access) getComparedValue(column string) protocol.Value {
	for _, condition := range a.table.Conditions {
		switch {
		case condition.Column != column:
		case condition.Operator == syntax.OperatorIsNull:
			return protocol.NewValue([]byte(nullText))
		case condition.Operator == syntax.OperatorIn && len(condition.Operands) == 1:
			return a.execution.evaluateOperand(condition.Operands[0]).getValue(a.Dialect.IsMySQL)
		}
	}
	return protocol.Value{}
}

// addPreviousReads adds what a statement has observed of a row by changing it, which may be long before the commit.
func (a *access) addPreviousReads(changed returnedRow, writes []protocol.Operation) {
	read := a.newOperation(protocol.KindRead, changed.footprint, "")
	read.Value = protocol.NewExistence(true)
	if a.deferRead(read); a.usesSnapshot() && !a.Dialect.IsMySQL { // it would have failed if the row had changed since the snapshot
		a.addRead(read)
	}
	for _, write := range writes {
		if write.Previous.State == protocol.StateKnown {
			read.Field, read.Value = write.Field, write.Previous
			a.deferRead(read)
		}
	}
}

// addWrites holds the writes of some rows until the commit.
func (a *access) addWrites(rows footprint, writes []protocol.Operation) {
	a.markWritten(a.namespace, rows, !writes[len(writes)-1].IsUncertain)
	a.addUncommitted(writes...)
}

// isReference reports whether convention makes a column a foreign key.
func (a *access) isReference(column string) bool {
	return strings.HasSuffix(column, "_id") && !isIdentityColumn(a.table.Name, column)
}

// addReferenceCheck adds the read of the referenced table, which the statement does not name.
func (s *Session) addReferenceCheck() {
	s.addOperation(protocol.Operation{Kind: protocol.KindRead, Extent: protocol.ExtentComponent, IsIndirect: true})
}

// addCascade adds the changes that foreign keys may pass on to any table.
func (s *Session) addCascade() {
	s.addUncommitted(protocol.Operation{Kind: protocol.KindWrite, Extent: protocol.ExtentComponent, IsUncertain: true, IsIndirect: true})
}

// applyTableWrite adds the operations of a statement that may change any row.
func (a *access) applyTableWrite() {
	isExclusive := a.table.Action >= syntax.ActionTruncate
	if a.rowCount == 0 && !isExclusive {
		a.addRead(a.newOperation(protocol.KindRead, footprint{}, ""))
		return
	}
	a.lockRows(footprint{}, syntax.LockExclusive, isExclusive)
	a.deferRead(a.newOperation(protocol.KindRead, footprint{}, ""))
	write := a.newOperation(protocol.KindWrite, footprint{}, "")
	if write.IsUncertain = true; a.table.Action == syntax.ActionTruncate {
		write.Kind, write.Value, write.IsUncertain = protocol.KindDelete, protocol.NewExistence(false), a.schemaPrefix != ""
	}
	a.markWritten(a.namespace, footprint{}, false)
	a.addUncommitted(write)
	a.addCascade()
}
