package sql

import "reprise/internal/analysis/protocol/sql/syntax"

// VisitColumnValues passes visit each value that the statement stores in a column, compares with one, or returns of one.
func (e *Execution) VisitColumnValues(visit func(column, value string)) {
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
	for _, values := range e.Rows {
		results := e.expandResults(len(values))
		for index, value := range values {
			if index < len(results) {
				visit(results[index].Column, value.Text)
			}
			if index < len(e.Columns) {
				visit(e.Columns[index].Name, value.Text)
			}
		}
	}
}
