package sql

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// returnedRow is a row of a result whose key is known.
type returnedRow struct {
	footprint
	values row
}

// isOnlyRow reports whether the reply shows that exactly one row has the only key.
func (a *access) isOnlyRow() bool {
	return len(a.keys) == 1 && a.rowCount == 1 && (a.hasIdentity || a.isExact && !a.hasGuard)
}

// listKeyColumns returns the columns by which the rows of a result can be named.
func (a *access) listKeyColumns(rows []row) (columns []string) {
	if column := a.findIdentityColumn(rows[0]); column != "" {
		return []string{column}
	}
	if a.table.Action != syntax.ActionRead {
		return nil
	}
	// A read may name a row by any of its columns, since a write under that key has changed every row that has it.
	for _, candidate := range rows[0] {
		if candidate.isKey {
			columns = append(columns, candidate.column)
		}
	}
	if first := rows[0][0].column; columns == nil && !a.isOnlyRow() && (isNameColumn(first) || len(rows[0]) > 1 && a.isExact && len(a.constraints) == 0) {
		return []string{first}
	}
	return columns
}

// identifyRows names the returned rows. One that both the conditions and its own columns name is listed twice.
// isComplete means that it has named all that the statement used.
func (a *access) identifyRows(rows []row) (identified []returnedRow, isComplete bool) {
	if len(rows) == 0 {
		return nil, false
	}
	columns, indexes := a.listKeyColumns(rows), map[string]int{}
	isComplete = len(columns) > 0 && !a.execution.IsTruncated && a.rowCount >= 0
	for _, values := range rows {
		key := a.selectKey(values, columns...)
		if key.key == nil && len(a.keys) == 1 && a.hasIdentity && values.hasValue() {
			key = a.keys[0]
		}
		switch index, isRepeated := indexes[string(key.key)]; {
		case key.key == nil: // unless it is the NULLs of an outer join
			isComplete = isComplete && a.table.IsFiltered && !values.hasValue()
		case !isRepeated:
			indexes[string(key.key)], identified = len(identified), append(identified, returnedRow{footprint: key, values: values})
		case !a.table.IsFiltered || !slices.Equal(identified[index].values, values): // only a join repeats a row, so the key is not unique
			return nil, false
		}
	}
	switch {
	case !a.isOnlyRow() || !rows[0].hasValue() && a.table.IsFiltered:
	case len(identified) == 0:
		return []returnedRow{{footprint: a.keys[0], values: rows[0]}}, true
	case !identified[0].hasSameKey(a.keys[0]):
		return append(identified, returnedRow{a.keys[0], rows[0]}), true
	default:
		isComplete = true
	}
	return identified, isComplete
}

func (r row) hasValue() bool {
	return slices.ContainsFunc(r, func(candidate cell) bool { return candidate.datum.Class != ClassNull })
}

// isKeyColumn reports whether the key has the value of the column.
func (f footprint) isKeyColumn(column string) bool {
	for keyColumn := range strings.SplitSeq(f.keyColumns[strings.LastIndexByte(f.keyColumns, '.')+1:], ",") {
		if keyColumn == column {
			return true
		}
	}
	return false
}

// applyQuery adds the reads and locks of a table that the statement does not change.
func (a *access) applyQuery() {
	rows, hasOtherResults := a.execution.listReturnedRows(a.table)
	identified, isComplete := a.identifyRows(rows)
	if a.table.Lock != syntax.LockNone {
		a.lockQueriedRows(identified, isComplete)
	}
	for _, returned := range identified {
		a.addRowReads(returned, hasOtherResults || !a.isExact || a.hasGuard)
	}
	if !a.hasIdentity && !a.execution.IsTruncated && a.rowCount == len(rows) {
		a.returnedRows = a.convertRows(rows)
	}
	a.addUnreturnedReads(identified, isComplete, protocol.RejectionNone)
}

func (a *access) convertRows(rows []row) *protocol.ReturnedRows {
	converted := &protocol.ReturnedRows{Rows: make([][][]byte, len(rows))}
	for rowIndex, values := range rows {
		converted.Rows[rowIndex] = make([][]byte, len(values))
		for index, current := range values {
			if rowIndex == 0 {
				converted.Columns = append(converted.Columns, current.column)
			}
			if selector, isKnown := current.datum.getSelector(a.Dialect.IsMySQL); isKnown {
				converted.Rows[rowIndex][index] = selector
			}
		}
	}
	return converted
}

// addRowReads adds the values of a row. usesOtherColumns means that the result may depend on any of its columns.
func (a *access) addRowReads(returned returnedRow, usesOtherColumns bool) {
	hasRead := false
	for _, current := range returned.values {
		if !returned.isKeyColumn(current.column) {
			read := a.newOperation(protocol.KindRead, returned.footprint, current.column)
			read.Value, hasRead = current.datum.getValue(a.Dialect.IsMySQL), true
			a.addRead(read)
		}
	}
	// Without an identity column, a write to a column of the key changes which rows have the key.
	for _, constraint := range returned.constraints {
		if !a.hasIdentity && a.isOnlyRow() && returned.hasSameKey(a.keys[0]) {
			a.addRead(a.newOperation(protocol.KindRead, returned.footprint, constraint.Column))
		}
	}
	if !hasRead || usesOtherColumns && (a.hasIdentity || a.isOnlyRow()) {
		read := a.newOperation(protocol.KindRead, returned.footprint, "")
		read.Value = protocol.NewExistence(true)
		a.addRead(read)
	}
}

// addUnreturnedReads covers the rows that the statement examined and that are not in identified.
func (a *access) addUnreturnedReads(identified []returnedRow, isComplete bool, rejection protocol.Rejection) {
	isMissing := a.isExact && !a.hasGuard && (a.rowCount == 0 || isComplete)
	covering := a.listCoveringFootprints()
	if len(a.keys) > 0 && (a.isOnlyRow() || a.rowCount == 0 && (isMissing || rejection != protocol.RejectionNone)) {
		covering = a.keys
	}
	isReturned := map[string]bool{}
	for _, returned := range identified {
		isReturned[string(returned.key)] = true
		isMissing = isMissing && len(a.keys) > 0 && returned.keyColumns == a.keys[0].keyColumns
	}
	for _, rows := range covering {
		if rows.key != nil && isReturned[string(rows.key)] {
			continue
		}
		read := a.newOperation(protocol.KindRead, rows, "")
		read.Returned = a.returnedRows
		if read.Rejection = rejection; rows.key != nil && isMissing {
			read.Value = protocol.NewExistence(false)
		} else if rows.key != nil && a.rowCount == len(covering) && !a.table.IsFiltered {
			read.Value = protocol.NewExistence(true)
		}
		a.addRead(read)
	}
}

func (a *access) lockQueriedRows(identified []returnedRow, isComplete bool) {
	if a.table.SkipsLocked { // the result depends on the locks of others
		a.addOperation(a.newLock(protocol.KindRead, a.getPredicate()))
	}
	switch {
	case a.rowCount == 0:
	case isComplete:
		for _, returned := range identified {
			a.lockRows(returned.footprint, a.table.Lock, true)
		}
	case a.isOnlyRow() && !a.table.IsFiltered:
		a.lockRows(a.keys[0], a.table.Lock, true)
	default:
		for _, rows := range a.listCoveringFootprints() {
			a.lockRows(rows, a.table.Lock, false)
		}
	}
	a.lockScannedRows(a.table.Lock)
}
