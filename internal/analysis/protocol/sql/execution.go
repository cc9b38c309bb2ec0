package sql

import (
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// maxCellCount bounds the values that are kept of one result. The footprint still covers the other rows.
const maxCellCount = 1 << 12

// Column describes a column of a result.
type Column struct {
	Name string
	// IsKey means that the server has said that it is unique or part of the primary key.
	IsKey bool
}

// Failure is the error that a statement ended with.
type Failure struct {
	Rejection protocol.Rejection
	// Table is the table whose rows caused the error, if the error names it.
	Table string
	// Columns and Values name the row that existed. Without Columns, the only value is that of the primary key.
	Columns, Values []string
	// InvolvesTransaction means that any table that the transaction has used may have caused the error.
	InvolvesTransaction bool
	// IsUnexecuted means that the server refused the statement without looking at any data.
	IsUnexecuted bool
	// IsUnresolved means that the analysis of the statement failed, and IsInBlock that an anonymous block raised the error.
	IsUnresolved, IsInBlock bool
}

// Execution is one run of a statement, with what the reply shows of its result.
type Execution struct {
	syntax.Instance
	Parameters []Datum
	// RowCount is the number of rows that were returned, matched or inserted, or -1 if it is not known.
	RowCount int
	Columns  []Column // may be missing
	// Rows are the first rows of the result. IsTruncated means that there are or may be others.
	Rows        [][]Datum
	IsTruncated bool
	// InsertID is MySQL's first generated ID, or the argument of LAST_INSERT_ID().
	InsertID int64
	// IsUnchanged means that UPDATE found the assigned values already in the rows.
	IsUnchanged bool
	// HasWarnings means that the server may have adjusted the written values.
	HasWarnings bool
	// SkipsImplicitCommit means that MySQL did not commit the open transaction, although statements of this Kind usually do.
	SkipsImplicitCommit bool
	Failure             *Failure
	// skipsExcessRows means that the visitor of VisitExcessRow needs none of the columns.
	skipsExcessRows bool
	// secretNames caches the result of listSecretNames.
	secretNames []string
	// declaration is the DECLARE of the cursor that a FETCH reads; see Session.ResolveCursor.
	declaration *Execution
}

// ReserveRow reports whether the caller should decode the next row and append it to Rows.
func (e *Execution) ReserveRow() bool {
	e.IsTruncated = e.IsTruncated || len(e.Rows) > 0 && (len(e.Rows)+1)*max(len(e.Rows[0]), 1) > maxCellCount
	return !e.IsTruncated
}

// FormatStatement returns the text of a statement and its parameters, for a summary.
func FormatStatement(text string, parameters []Datum) string {
	if text = strings.Join(strings.Fields(text), " "); len(parameters) == 0 {
		return text
	}
	return fmt.Sprint(text, " ", parameters[:min(len(parameters), protocol.MaxSummaryPartSize)])
}

// GetFirstRow returns nil if there is none.
func (e *Execution) GetFirstRow() []Datum {
	if len(e.Rows) == 0 {
		return nil
	}
	return e.Rows[0]
}

// FormatResult returns the text of a result, for a summary.
func FormatResult(tag string, firstRow []Datum) string {
	if len(firstRow) == 0 {
		return tag
	}
	return fmt.Sprint(tag, " ", firstRow)
}

func (e *Execution) evaluateOperand(operand syntax.Operand) Datum {
	switch operand.Kind {
	case syntax.OperandLiteral:
		switch literal := e.Literals[operand.Index]; {
		case literal.IsNumber && operand.IsNegative:
			return Datum{"-" + literal.Text, ClassNumber}
		case literal.IsNumber:
			return Datum{literal.Text, ClassNumber}
		case !literal.IsOpaque && !operand.IsNegative:
			return Datum{literal.Text, ClassUntyped}
		}
	case syntax.OperandParameter:
		if operand.Index >= 0 && operand.Index < len(e.Parameters) {
			return e.Parameters[operand.Index]
		}
	case syntax.OperandNumber:
		return NewBoolean(operand.Text == "1")
	case syntax.OperandWord:
		return Datum{operand.Text, ClassText}
	case syntax.OperandNull:
		return Datum{Class: ClassNull}
	default:
	}
	return Datum{}
}

// cell is the value of a column in one row.
type cell struct {
	column string
	datum  Datum
	isKey  bool // see Column
}

// row holds some of the columns of a row of one table.
type row []cell

func (r row) findCell(column string) *cell {
	for index := range r {
		if r[index].column == column {
			return &r[index]
		}
	}
	return nil
}

// listReturnedRows returns the columns of table in each returned row. hasOtherResults means that
// the result also has values that may be derived from other columns of it.
func (e *Execution) listReturnedRows(table *syntax.Table) (rows []row, hasOtherResults bool) {
	if len(e.Rows) == 0 {
		return nil, false
	}
	const typicalWidth = 8
	template, indexes, width := make(row, 0, typicalWidth), make([]int, 0, typicalWidth), len(e.Rows[0])
	for index, result := range e.expandResults(width) {
		var column Column
		if len(e.Columns) == width {
			column = e.Columns[index]
		}
		if result.IsStar {
			result.Column = column.Name
		}
		if result.Table == nil || result.Column == "" {
			hasOtherResults = true
		} else if result.Table == table && template.findCell(result.Column) == nil {
			template, indexes = append(template, cell{column: result.Column, isKey: column.IsKey}), append(indexes, index)
		}
	}
	for _, values := range e.Rows {
		if len(values) != width || len(template) == 0 {
			return nil, true
		}
		added := append(row(nil), template...)
		for cellIndex, index := range indexes {
			added[cellIndex].datum = values[index]
		}
		rows = append(rows, added)
	}
	return rows, hasOtherResults
}

// expandResults returns a Result for each of width columns, or nil if they cannot be assigned.
func (e *Execution) expandResults(width int) (expanded []syntax.Result) {
	if len(e.Results) == width && !slices.ContainsFunc(e.Results, func(result syntax.Result) bool { return result.IsStar }) {
		return e.Results
	}
	starCount := 0
	for _, result := range e.Results {
		count := 1
		if result.IsStar {
			count, starCount = width-len(e.Results)+1, starCount+1
		}
		for range count {
			expanded = append(expanded, result)
		}
	}
	if starCount > 1 || len(expanded) != width {
		return nil
	}
	return expanded
}
