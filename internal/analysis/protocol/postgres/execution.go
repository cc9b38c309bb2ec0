package postgres

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
)

// execution is one run of a statement, with what the reply shows of its result.
type execution struct {
	*statement
	parameters     []protocol.Value
	parameterTypes []uint32
	isAnswered     bool
	tag            string // of CommandComplete, such as "UPDATE 1"
	rowCount       int    // rows returned or affected; -1 if unknown
	// firstRow and columnNames describe the rows returned.
	firstRow    []protocol.Value
	columnNames []string
}

// Type OIDs whose binary format is decoded.
const (
	typeBoolean = 16
	typeInt8    = 20
	typeInt2    = 21
	typeInt4    = 23
	typeText    = 25
	typeVarchar = 1043
)

// decodeValue returns a parameter or column in the server's text format. A nil content is NULL.
func decodeValue(content []byte, isBinary bool, typeOID uint32) protocol.Value {
	var number int64
	switch size := len(content); {
	case content == nil:
		return protocol.NewValue([]byte(nullText))
	case !isBinary, typeOID == typeText, typeOID == typeVarchar:
		return protocol.NewValue(slices.Clone(content))
	case typeOID == typeBoolean && size == 1:
		return protocol.NewValue([]byte{"ft"[min(content[0], 1)]})
	case typeOID == typeInt2 && size == 2:
		number = int64(int16(binary.BigEndian.Uint16(content)))
	case typeOID == typeInt4 && size == 4:
		number = int64(int32(binary.BigEndian.Uint32(content)))
	case typeOID == typeInt8 && size == 8:
		number = int64(binary.BigEndian.Uint64(content))
	default:
		return protocol.Value{}
	}
	return protocol.NewValue(strconv.AppendInt(nil, number, 10))
}

func (e *execution) evaluateOperand(operand token) protocol.Value {
	if operand.kind == tokenString || operand.kind == tokenNumber {
		return protocol.NewValue([]byte(operand.text))
	}
	if number, err := strconv.Atoi(operand.text); operand.kind == tokenParameter && err == nil && number >= 1 && number <= len(e.parameters) {
		return e.parameters[number-1]
	}
	return protocol.Value{}
}

// evaluateColumnValue is evaluateOperand for what a column holds. The server prints a Boolean or a
// number in one way only, so another spelling is unknown unless it is certainly text.
func (e *execution) evaluateColumnValue(operand token) protocol.Value {
	value := e.evaluateOperand(operand)
	if number, _ := strconv.Atoi(operand.text); operand.kind == tokenParameter && number >= 1 && number <= len(e.parameterTypes) &&
		(e.parameterTypes[number-1] == typeText || e.parameterTypes[number-1] == typeVarchar) {
		return value
	}
	if isAlternativeSpelling(value.Bytes) {
		return protocol.Value{}
	}
	return value
}

func isAlternativeSpelling(content []byte) bool {
	const maxSpellingSize = 32
	if len(content) > maxSpellingSize {
		return false
	}
	text := strings.TrimSpace(string(content))
	if strings.EqualFold(text, "true") || strings.EqualFold(text, "false") {
		return true
	}
	if number, err := strconv.ParseInt(text, 10, 64); err == nil {
		return strconv.FormatInt(number, 10) != string(content)
	}
	number, err := strconv.ParseFloat(text, 64)
	return err == nil && strings.Contains(text, ".") && strconv.FormatFloat(number, 'f', -1, 64) != string(content)
}

// formatRowKey returns "a=1,b=2", or nil if there are no terms or a value is unknown.
func (e *execution) formatRowKey(terms []term) []byte {
	var parts []string
	for _, keyTerm := range terms {
		content := e.evaluateOperand(keyTerm.operand)
		if content.State != protocol.StateKnown {
			return nil
		}
		parts = append(parts, keyTerm.column+"="+string(content.Bytes))
	}
	if len(parts) == 0 {
		return nil
	}
	return []byte(strings.Join(parts, ","))
}

// listResultColumns returns the table column of each value in firstRow, or "" where there is none.
func (e *execution) listResultColumns() []string {
	columns := e.resultColumns
	if slices.Equal(columns, []string{"*"}) {
		columns = e.columnNames
	}
	if len(columns) != len(e.firstRow) || slices.Contains(columns, "*") {
		return make([]string, len(e.firstRow))
	}
	return columns
}

func findTerm(terms []term, column string) int {
	return slices.IndexFunc(terms, func(candidate term) bool { return candidate.column == column })
}

// listKeyTerms returns the conditions that select the row. One on a column that UPDATE assigns is a comparison instead.
func (s *statement) listKeyTerms() []term {
	return slices.DeleteFunc(slices.Clone(s.conditions), func(condition term) bool {
		return s.kind == statementUpdate && findTerm(s.rows[0], condition.column) >= 0
	})
}

// formatKeyColumns returns the protocol.Operation.KeyColumns of the statement's rows.
func (s *statement) formatKeyColumns() string {
	columns := slices.Clone(s.keyColumns)
	for _, keyTerm := range s.listKeyTerms() {
		columns = append(columns, keyTerm.column)
	}
	return strings.Join(columns, ",")
}

// listRowOperations returns operations without a Namespace, or nil if the rows are not known.
func (e *execution) listRowOperations() []protocol.Operation {
	if e.kind == statementInsert {
		return e.listInsertOperations()
	}
	keyTerms := e.listKeyTerms()
	operation := protocol.Operation{Kind: protocol.KindRead, Key: e.formatRowKey(keyTerms)}
	switch {
	case operation.Key == nil, e.rowCount > 1:
		return nil
	case e.rowCount == 0 && len(e.conditions) > 1: // any of the conditions may have failed
		if len(keyTerms) == len(e.conditions) {
			operation.Key = nil
		}
	case e.rowCount == 0:
		operation.Value = protocol.NewExistence(false)
	case e.kind == statementUpdate:
		return e.listUpdateOperations(operation.Key)
	case e.kind == statementDelete:
		operation.Kind, operation.Value = protocol.KindDelete, protocol.NewExistence(false)
	default:
		return e.listSelectOperations(operation)
	}
	return []protocol.Operation{operation}
}

func (e *execution) listSelectOperations(rowRead protocol.Operation) (operations []protocol.Operation) {
	columns := e.listResultColumns()
	if slices.Contains(columns, "") { // an aggregate returns a row even if none matches
		return []protocol.Operation{rowRead}
	}
	for index, column := range columns {
		if findTerm(e.conditions, column) < 0 {
			operations = append(operations, protocol.Operation{Kind: protocol.KindRead, Key: rowRead.Key, Field: []byte(column), Value: e.firstRow[index]})
		}
	}
	if len(operations) == 0 {
		if len(columns) > 0 {
			rowRead.Value = protocol.NewExistence(true)
		}
		return []protocol.Operation{rowRead}
	}
	return operations
}

func (e *execution) newColumnWrite(key []byte, assignment term) protocol.Operation {
	write := protocol.Operation{Kind: protocol.KindWrite, Key: key, Field: []byte(assignment.column), Value: e.evaluateColumnValue(assignment.operand)}
	if assignment.deltaSign != 0 {
		if amount, err := strconv.ParseInt(string(write.Value.Bytes), 10, 64); err == nil && amount != 0 {
			write.Kind, write.Delta = protocol.KindCounter, assignment.deltaSign*amount
		}
		write.Value = protocol.Value{}
	}
	if index := slices.Index(e.listResultColumns(), assignment.column); index >= 0 && e.rowCount == 1 {
		write.Value = e.firstRow[index]
	}
	// Adding 0, or an amount that is not known, may leave the value of an earlier write.
	write.IsUncertain = assignment.deltaSign != 0 && write.Kind != protocol.KindCounter
	return write
}

func (e *execution) listUpdateOperations(key []byte) (operations []protocol.Operation) {
	for _, assignment := range e.rows[0] {
		write := e.newColumnWrite(key, assignment)
		if index := findTerm(e.conditions, assignment.column); index >= 0 {
			write.Previous = e.evaluateColumnValue(e.conditions[index].operand)
			if previous, err := strconv.ParseInt(string(write.Previous.Bytes), 10, 64); err == nil && write.Kind == protocol.KindCounter {
				write.Value = protocol.NewValue(strconv.AppendInt(nil, previous+write.Delta, 10))
			}
			write.Kind, write.Delta = protocol.KindCompareAndSet, 0
		} else if result, err := strconv.ParseInt(string(write.Value.Bytes), 10, 64); err == nil && write.Kind == protocol.KindCounter {
			write.Previous = protocol.NewValue(strconv.AppendInt(nil, result-write.Delta, 10))
		}
		operations = append(operations, write)
	}
	return operations
}

func (e *execution) listInsertOperations() (operations []protocol.Operation) {
	for _, row := range e.rows {
		var keyTerms []term
		for _, column := range e.keyColumns {
			if index := findTerm(row, column); index >= 0 {
				keyTerms = append(keyTerms, row[index])
			}
		}
		key := e.formatRowKey(keyTerms)
		if key == nil || len(keyTerms) < len(e.keyColumns) {
			return nil
		}
		if e.rowCount == 0 {
			read := protocol.Operation{Kind: protocol.KindRead, Key: key}
			if e.hasConflictTarget { // otherwise any unique column may have conflicted
				read.Value = protocol.NewExistence(true)
			}
			operations = append(operations, read)
			continue
		}
		// The columns that are not listed get their defaults, so the whole row is written first.
		isUncertain := e.isAnswered && e.rowCount != len(e.rows)
		rowWrite := protocol.Operation{Kind: protocol.KindWrite, Key: key, Value: protocol.NewExistence(true), IsUncertain: isUncertain || e.updatesConflict}
		if e.ignoresConflict {
			rowWrite.Kind, rowWrite.Previous = protocol.KindLock, protocol.NewExistence(false)
		}
		operations = append(operations, rowWrite)
		for _, inserted := range row {
			if !slices.Contains(e.keyColumns, inserted.column) {
				write := e.newColumnWrite(key, inserted)
				write.IsUncertain = isUncertain
				operations = append(operations, write)
			}
		}
	}
	return operations
}
