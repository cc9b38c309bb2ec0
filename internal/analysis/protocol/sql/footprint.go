package sql

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

const (
	// maxListSize bounds the values of a constraint. A longer list constrains nothing.
	maxListSize = 1 << 10
	// maxConstraintCount bounds the constraints of a footprint.
	maxConstraintCount = 32
)

// footprint is some rows of a table. With a key, it is all the rows that have its values in keyColumns.
type footprint struct {
	key         []byte
	keyColumns  string
	constraints []protocol.Constraint
}

// access turns one reference to a table in one execution into operations.
type access struct {
	*Session
	execution *Execution
	table     *syntax.Table
	namespace []byte
	// schemaPrefix starts KeyColumns. A namespace has no schema, because the search path does not say which one has the table.
	schemaPrefix string
	// rowCount is that of the execution if it counts the table's rows, and otherwise -1.
	rowCount int
	// returnedRows is set by a query whose whole result is known.
	returnedRows *protocol.ReturnedRows

	// constraints come from the table's conditions. isExact means that the statement used every row that meets them.
	constraints []protocol.Constraint
	isExact     bool
	// keys covers the rows that meet the constraints, unless it is empty. hasIdentity means that each is at most
	// one row, and hasGuard that a row of the keys may fail the other constraints.
	keys                  []footprint
	hasIdentity, hasGuard bool
}

// isIdentityColumn reports whether convention makes a column the primary key of a table. The traffic does not show the schema.
func isIdentityColumn(table, column string) bool {
	if prefix, hasSuffix := strings.CutSuffix(column, "_id"); hasSuffix {
		return prefix == table || prefix == strings.TrimSuffix(table, "s")
	}
	return column == "id" || column == "pk" || column == "uuid" || column == "guid"
}

// isNameColumn reports whether a column is often unique. Unlike an identity column, it is never assumed to be.
func isNameColumn(column string) bool {
	return column == "name" || column == "key" || column == "hostname"
}

func isVersionColumn(column string) bool {
	return strings.Contains(column, "version") || strings.Contains(column, "revision")
}

func findConstraint(constraints []protocol.Constraint, column string) *protocol.Constraint {
	if index := slices.IndexFunc(constraints, func(candidate protocol.Constraint) bool { return candidate.Column == column }); index >= 0 {
		return &constraints[index]
	}
	return nil
}

func (a *access) findAssignment(column string) *syntax.Assignment {
	if index := slices.IndexFunc(a.table.Assignments, func(candidate syntax.Assignment) bool { return candidate.Column == column }); index >= 0 {
		return &a.table.Assignments[index]
	}
	return nil
}

// evaluateConditions sets constraints and keys.
func (a *access) evaluateConditions() {
	a.isExact = !a.table.IsFiltered && len(a.table.Conditions) <= maxConstraintCount
	if limit := a.table.Limit; limit != nil {
		maxRowCount, isKnown := parseInteger(a.execution.evaluateOperand(*limit).Text)
		a.isExact = a.isExact && isKnown && a.rowCount >= 0 && int64(a.rowCount) < maxRowCount
	}
	var keyConstraints, flags []protocol.Constraint
	for _, condition := range a.table.Conditions[:min(len(a.table.Conditions), maxConstraintCount)] {
		if condition.Operator >= syntax.OperatorMinimum {
			a.addBound(condition)
			continue
		}
		constraint, isFlag := a.evaluateList(condition)
		if len(constraint.Values) == 0 || findConstraint(a.constraints, constraint.Column) != nil {
			a.isExact = false
			continue
		}
		isIdentity := isIdentityColumn(a.table.Name, constraint.Column)
		switch a.constraints = append(a.constraints, constraint); {
		case a.findAssignment(constraint.Column) != nil, len(constraint.Values) > 1 && (!isIdentity || a.hasIdentity):
			a.hasGuard = true
		case isFlag || isVersionColumn(constraint.Column):
			flags = append(flags, constraint)
		default:
			keyConstraints, a.hasIdentity = append(keyConstraints, constraint), a.hasIdentity || isIdentity
		}
	}
	// Beside an identity column, another column may be the rest of the primary key, but not if it is a flag or a version.
	if a.hasIdentity {
		a.hasGuard = a.hasGuard || len(flags) > 0
	} else {
		keyConstraints = append(keyConstraints, flags...)
	}
	a.keys = a.listKeys(keyConstraints)
}

// evaluateList returns no Values if one is unknown. isFlag means that the value is NULL or a Boolean.
func (a *access) evaluateList(condition syntax.Condition) (constraint protocol.Constraint, isFlag bool) {
	constraint.Column = condition.Column
	var values []Datum
	for _, operand := range condition.Operands[:min(len(condition.Operands), maxListSize+1)] {
		values = append(values, a.execution.evaluateOperand(operand))
	}
	switch condition.Operator {
	case syntax.OperatorIsNull:
		constraint.Values = [][]byte{[]byte(nullText)}
		return constraint, true
	case syntax.OperatorAny:
		values = values[0].listElements()
	default:
	}
	for _, value := range values {
		selector, isKnown := value.getSelector(a.Dialect.IsMySQL)
		if !isKnown || value.Class == ClassNull || len(values) > maxListSize {
			return protocol.Constraint{}, false
		}
		constraint.Values, isFlag = append(constraint.Values, selector), value.Class == ClassBoolean
	}
	slices.SortFunc(constraint.Values, bytes.Compare)
	constraint.Values = slices.CompactFunc(constraint.Values, bytes.Equal)
	return constraint, isFlag
}

// addBound ignores a string, which the server may compare as text.
func (a *access) addBound(condition syntax.Condition) {
	a.isExact = false
	value := a.execution.evaluateOperand(condition.Operands[0])
	bound, err := strconv.ParseFloat(value.Text, 64)
	if value.Class != ClassNumber || err != nil || math.IsNaN(bound) {
		return
	}
	if findConstraint(a.constraints, condition.Column) == nil {
		a.constraints = append(a.constraints, protocol.Constraint{Column: condition.Column, Minimum: math.Inf(-1), Maximum: math.Inf(1)})
	}
	if constraint := findConstraint(a.constraints, condition.Column); condition.Operator == syntax.OperatorMinimum {
		constraint.Minimum = bound
	} else {
		constraint.Maximum = bound
	}
}

// listKeys returns a footprint for each value of the only constraint that may have several.
func (a *access) listKeys(constraints []protocol.Constraint) (keys []footprint) {
	if len(constraints) == 0 {
		return nil
	}
	index := max(slices.IndexFunc(constraints, func(candidate protocol.Constraint) bool { return len(candidate.Values) > 1 }), 0)
	for valueIndex := range constraints[index].Values {
		single := slices.Clone(constraints)
		single[index].Values = constraints[index].Values[valueIndex : valueIndex+1 : valueIndex+1]
		keys = append(keys, a.newKey(single))
	}
	return keys
}

// newKey takes constraints with one value each, and keeps the slice.
func (a *access) newKey(constraints []protocol.Constraint) footprint {
	slices.SortFunc(constraints, func(first, second protocol.Constraint) int { return cmp.Compare(first.Column, second.Column) })
	key := footprint{keyColumns: a.schemaPrefix, constraints: slices.Clip(constraints)}
	for index, constraint := range constraints {
		if index > 0 {
			key.key, key.keyColumns = append(key.key, ','), key.keyColumns+","
		}
		key.key, key.keyColumns = append(append(append(key.key, constraint.Column...), '='), constraint.Values[0]...), key.keyColumns+constraint.Column
	}
	return key
}

// selectKey returns the key that the columns have in a row. It has no key if one of them is unknown or NULL.
func (a *access) selectKey(values row, columns ...string) footprint {
	var constraints []protocol.Constraint
	for _, column := range columns {
		found := values.findCell(column)
		if found == nil || found.datum.Class == ClassNull {
			return footprint{}
		}
		selector, isKnown := found.datum.getSelector(a.Dialect.IsMySQL)
		if !isKnown {
			return footprint{}
		}
		constraints = append(constraints, protocol.Constraint{Column: column, Values: [][]byte{selector}})
	}
	return a.newKey(constraints)
}

// findIdentityColumn returns "" if the row has none.
func (a *access) findIdentityColumn(values row) (column string) {
	for _, candidate := range values {
		if isIdentityColumn(a.table.Name, candidate.column) && (column == "" || candidate.column == "id") {
			column = candidate.column
		}
	}
	return column
}

// addConstraints returns the footprint with the constraints on columns that it does not constrain yet.
func (f footprint) addConstraints(constraints []protocol.Constraint) footprint {
	f.constraints = slices.Clip(f.constraints)
	for _, constraint := range constraints {
		if findConstraint(f.constraints, constraint.Column) == nil {
			f.constraints = append(f.constraints, constraint)
		}
	}
	return f
}

func (f footprint) hasSameKey(other footprint) bool {
	return bytes.Equal(f.key, other.key) && f.keyColumns == other.keyColumns
}

// getPredicate returns the rows that meet the conditions.
func (a *access) getPredicate() footprint { return footprint{constraints: a.constraints} }

// listCoveringFootprints returns what covers the rows that the statement may have used.
func (a *access) listCoveringFootprints() []footprint {
	if a.hasIdentity {
		return a.keys
	}
	return []footprint{a.getPredicate()}
}

func (a *access) newOperation(kind protocol.Kind, rows footprint, column string) protocol.Operation {
	operation := protocol.Operation{Kind: kind, Namespace: a.namespace, Key: rows.key, KeyColumns: rows.keyColumns, Constraints: rows.constraints}
	if !a.Dialect.IsMySQL {
		operation.Schema = cmp.Or(a.schemaPrefix, "public.")
	}
	if column != "" {
		operation.Field = []byte(column)
	}
	return operation
}
