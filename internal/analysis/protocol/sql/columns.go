package sql

import (
	"slices"
	"strings"
	"unicode"

	"reprise/internal/analysis/protocol/sql/syntax"
)

// A statement that names a secret anywhere may copy it to any of its values, through a function, an alias or a
// subquery. Nothing traces that: each value counts as that secret, unless it plainly belongs to another column.

// columnVisitor is protocol.Conversation.OnColumnValue.
type columnVisitor = func(column, value string) (isSecretName bool)

// findSecretName returns a word of the statement, or a parameter, that visit takes for the name of a secret, or "".
func (e *Execution) findSecretName(visit columnVisitor) string {
	isSeparator := func(character rune) bool {
		return character != '_' && character != '-' && !unicode.IsLetter(character) && !unicode.IsDigit(character)
	}
	for word := range strings.FieldsFuncSeq(e.Text, isSeparator) {
		if word = strings.TrimRight(word, "-"); visit(word, "") {
			return word
		}
	}
	return findSecretDatum(e.Parameters, visit)
}

// findSecretDatum returns the first of values that is the name of a secret, or a path that ends in one, or "".
func findSecretDatum(values []Datum, visit columnVisitor) string {
	const maxNameSize = 128
	for _, value := range values {
		if name := strings.TrimRight(value.Text, `"]}`); len(name) <= maxNameSize && visit(name, "") {
			return name
		}
	}
	return ""
}

// isValueColumn reports whether another column says what column holds, as in a table of names and values.
func isValueColumn(column string) bool {
	column = strings.ToLower(column)
	lastWord := column[strings.LastIndexByte(column, '_')+1:]
	return strings.HasSuffix(column, "value") || slices.Contains([]string{"v", "val", "data", "content", "setting"}, lastWord)
}

// VisitColumnValues passes visit the literals, parameters and results of the statement that may be secrets.
func (e *Execution) VisitColumnValues(visit columnVisitor) {
	if name := e.findSecretName(visit); name != "" && (e.Statement == nil || e.Kind != syntax.KindDefinition) {
		for _, value := range syntax.ListValues(e.Text, e.Dialect) {
			if value.ParameterIndex >= 0 && value.ParameterIndex < len(e.Parameters) {
				value.Text = e.Parameters[value.ParameterIndex].Text
			}
			if (value.Column == "" || isValueColumn(value.Column)) && value.Text != name {
				value.Column = name
			}
			visit(value.Column, value.Text)
		}
	}
	for _, values := range e.Rows {
		e.VisitRow(e.Columns, values, visit)
	}
}

// VisitExcessRow passes visit, which may be nil, the values of a row that ReserveRow refused.
func (e *Execution) VisitExcessRow(columns []Column, decodeRow func() []Datum, visit columnVisitor) {
	if visit == nil || e.skipsExcessRows {
		return
	}
	if values := decodeRow(); values != nil {
		e.skipsExcessRows = !e.VisitRow(columns, values, visit)
	}
}

// VisitRow passes visit the values of a row that may be secrets, and reports whether a later row can have one.
func (e *Execution) VisitRow(columns []Column, values []Datum, visit columnVisitor) (isNeeded bool) {
	if e.declaration != nil {
		return e.declaration.VisitRow(columns, values, visit)
	}
	if len(e.secretNames) != len(values) {
		e.secretNames = e.listSecretNames(columns, len(values), visit)
	}
	for index, name := range e.secretNames {
		if name == "" && index < len(columns) && isValueColumn(columns[index].Name) {
			name, isNeeded = findSecretDatum(slices.Concat(values[:index], values[index+1:]), visit), true
		}
		if name != "" {
			isNeeded = visit(name, values[index].Text) || isNeeded
		}
	}
	return isNeeded
}

// listSecretNames returns for each of width columns the name of the secret that it may hold, or "".
func (e *Execution) listSecretNames(columns []Column, width int, visit columnVisitor) []string {
	names := make([]string, width)
	if name := e.findSecretName(visit); name != "" {
		for index, column := range syntax.ListPlainColumns(e.Text, e.Dialect, width) {
			if column == "*" && index < len(columns) {
				column = columns[index].Name
			}
			if column == "" || isValueColumn(column) || visit(column, "") {
				names[index] = name
			}
		}
	}
	for index, column := range columns[:min(len(columns), width)] {
		if visit(column.Name, "") {
			names[index] = column.Name
		}
	}
	return names
}
