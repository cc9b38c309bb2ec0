package protocol

import (
	"slices"
	"strings"
)

// ReturnedRows holds all rows that a query returned of one table. It is immutable, and stays valid after the call of the Handler.
type ReturnedRows struct {
	Columns []string
	// Rows has the values as a Constraint spells them, or nil for one that has no such spelling.
	Rows [][][]byte
}

// FindRow returns StateExists if a returned row has the key of write, StateAbsent if no returned row can show what
// write stored, and otherwise StateUnknown. r may be nil. A write that moves a row out of a predicate
// changes the result although the row is absent.
func (r *ReturnedRows) FindRow(write *Operation) State {
	if r == nil {
		return StateUnknown
	}
	keyColumns := strings.Split(write.KeyColumns[strings.LastIndexByte(write.KeyColumns, '.')+1:], ",")
	state := StateAbsent
	for _, row := range r.Rows {
		var equalKeyCount, differentKeyCount, differentCount int
		for _, constraint := range write.Constraints {
			index := slices.Index(r.Columns, constraint.Column)
			isKey := slices.Contains(keyColumns, constraint.Column)
			switch {
			case index < 0 || row[index] == nil:
			case constraint.mayContain(row[index]) && isKey:
				equalKeyCount++
			case constraint.mayContain(row[index]):
			case isKey:
				differentKeyCount++
			default: // a later write may have changed the column
				differentCount++
			}
		}
		switch {
		case equalKeyCount == len(keyColumns):
			return StateExists
		case differentKeyCount == 0 && differentCount < len(r.Columns):
			state = StateUnknown
		}
	}
	return state
}
