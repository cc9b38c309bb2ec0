package sql

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol/sql/syntax"
)

// VisitColumnValues passes visit each value that the statement stores in a column, compares with one, or returns of one.
func (e *Execution) VisitColumnValues(visit func(column, value string) bool) {
	visitOperand := func(column string, operand syntax.Operand) { visit(column, e.evaluateOperand(operand).Text) }
	for _, table := range e.Tables {
		for _, assignment := range table.Assignments {
			visitOperand(assignment.Column, assignment.Operand)
		}
		for _, condition := range table.Conditions {
			for _, operand := range condition.Operands {
				visitOperand(condition.Column, operand)
			}
		}
		for _, operands := range table.Rows {
			for index, operand := range operands[:min(len(operands), len(table.Columns))] {
				visitOperand(table.Columns[index], operand)
			}
		}
	}
	if e.Statement != nil && len(e.Parameters) > 0 {
		syntax.VisitParameterColumns(e.Text, e.Dialect, func(column string, index int) {
			visitOperand(column, syntax.Operand{Kind: syntax.OperandParameter, Index: index})
		})
	}
	for _, values := range e.Rows {
		e.visitRow(e.Columns, values, visit)
	}
}

// VisitExcessRow passes visit, which may be nil, the values of a row that ReserveRow refused.
func (e *Execution) VisitExcessRow(columns []Column, decodeRow func() []Datum, visit func(column, value string) bool) {
	if visit == nil || e.skipsExcessRows {
		return
	}
	if values := decodeRow(); values != nil {
		e.skipsExcessRows = !e.visitRow(columns, values, visit)
	}
}

func (e *Execution) visitRow(columns []Column, values []Datum, visit func(column, value string) bool) (isNeeded bool) {
	if e.declaration != nil {
		return e.declaration.visitRow(columns, values, visit)
	}
	var results []syntax.Result
	if e.Statement != nil {
		results = e.expandResults(len(values))
	}
	for index, value := range values {
		if index < len(columns) && visit(columns[index].Name, value.Text) || index < len(results) && visit(results[index].Column, value.Text) {
			isNeeded = true
		} else if e.Statement != nil {
			isSecretName := func(name string) bool { return visit(name, value.Text) }
			isNeeded = slices.ContainsFunc(e.listExpressionNames(index, len(values)), isSecretName) ||
				len(e.wildcardNames) > 0 && index < len(columns) && slices.ContainsFunc(e.wildcardNames[strings.ToLower(columns[index].Name)], isSecretName) || isNeeded
		}
	}
	return isNeeded
}

// listExpressionNames returns the columns and the keys in the expression of the result column at columnIndex, of width columns.
func (e *Execution) listExpressionNames(columnIndex, width int) []string {
	if e.expressionNames == nil {
		getParameter := func(index int) string {
			return e.evaluateOperand(syntax.Operand{Kind: syntax.OperandParameter, Index: index}).Text
		}
		e.expressionNames = [][]string{}
		// A bare column has another name only if a subquery, another operand of a UNION, or an item of FROM with a list of aliases supplies it.
		hasExpression := len(e.Results) == 0 || slices.ContainsFunc(e.Results, func(result syntax.Result) bool { return result.Column == "" && !result.IsStar })
		text := strings.ToLower(e.Text)
		if _, sources, _ := strings.Cut(text, "from"); hasExpression || strings.Count(sources, "(") > 1 || strings.Count(text, "select")+strings.Count(text, "returning") > 1 {
			columns, wildcardNames := syntax.ListColumnAndWildcardNames(e.Text, e.Dialect, getParameter)
			e.expressionNames, e.wildcardNames = append(e.expressionNames, syntax.ExpandWildcard(columns, width)...), wildcardNames
		}
	}
	if len(e.expressionNames) != width {
		return nil
	}
	return e.expressionNames[columnIndex]
}
