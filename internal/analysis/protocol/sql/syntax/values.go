package syntax

import (
	"slices"
	"strconv"
	"strings"
)

// Value is a literal or a parameter of a statement.
type Value struct {
	// Column is "" unless the value plainly belongs to one: it is the whole operand of a comparison with a bare
	// column or of an assignment, an item of its IN list, or an item of a row of INSERT.
	Column string
	// Text is the content of a literal, whose ParameterIndex is -1.
	Text           string
	ParameterIndex int
}

// flatToken has keyword in upper case for a word or a symbol, and "" for any other token.
type flatToken struct {
	kind          tokenKind
	text, keyword string
}

// flatTokens are the tokens of a statement without qualifiers and casts.
type flatTokens []flatToken

func (t flatTokens) hasKeyword(index int, keywords string) bool {
	return index >= 0 && index < len(t) && t[index].keyword != "" && strings.Contains(keywords, " "+t[index].keyword+" ")
}

func (t flatTokens) isIdentifier(index int) bool {
	return index >= 0 && index < len(t) && (t[index].kind == tokenWord || t[index].kind == tokenName)
}

func listFlatTokens(text string, dialect Dialect) (t flatTokens) {
	for source := (lexer{text: text, Dialect: dialect}); source.text != ""; {
		var next flatToken
		if next.kind, next.text = source.cutToken(); next.kind == tokenWord || next.kind == tokenSymbol {
			next.keyword = strings.ToUpper(next.text)
		}
		switch last := len(t) - 1; {
		case next.kind == tokenNone:
		case t.hasKeyword(last, " :: "):
			t = t[:last]
		case t.hasKeyword(last, " . ") && t.isIdentifier(last-1):
			t = append(t[:last-1], next)
		default:
			t = append(t, next)
		}
	}
	return t
}

// hasDerivedColumns reports whether a name in the statement may stand for a column with another name.
func (t flatTokens) hasDerivedColumns() bool {
	isInFrom := false
	for index := range t {
		switch {
		case t.hasKeyword(index, " UNION EXCEPT INTERSECT "),
			t.hasKeyword(index, " ( ") && t.hasKeyword(index-1, " AS MATERIALIZED "),
			t.hasKeyword(index, " ( ") && isInFrom && !t.hasKeyword(index-1, " ON USING AND OR IN "),
			t.hasKeyword(index, " SELECT VALUES ") && isInFrom:
			return true
		case t.hasKeyword(index, " FROM JOIN USING WHERE GROUP ORDER RETURNING SET "):
			isInFrom = t.hasKeyword(index, " FROM JOIN USING ")
		}
	}
	return false
}

// findComparedColumn returns the bare column that precedes the operator at index, or "".
func (t flatTokens) findComparedColumn(index int) string {
	if !t.hasKeyword(index, " = <> != < > <= >= LIKE ILIKE IN ") || !t.isIdentifier(index-1) ||
		!t.hasKeyword(index-2, " WHERE AND OR NOT ON SET UPDATE WHEN HAVING , ( ") {
		return ""
	}
	return t[index-1].text
}

// valueList is the state inside a pair of parentheses.
type valueList struct {
	start, itemIndex int
	comparedColumn   string // of IN or ANY
	isRow            bool   // of INSERT
}

// ListValues returns the parameters and the strings of any text, and the numbers that plainly belong to a column.
func ListValues(text string, dialect Dialect) (values []Value) {
	t := listFlatTokens(text, dialect)
	hasPlainColumns, parameterCount := !t.hasDerivedColumns(), 0
	lists, insertedColumns := []valueList{{}}, flatTokens(nil)
	for index, next := range t {
		list := &lists[len(lists)-1]
		switch {
		case next.keyword == "(":
			opened := valueList{start: index, comparedColumn: t.findComparedColumn(index - 1)}
			if t.hasKeyword(index-1, " ANY ") {
				opened.comparedColumn = t.findComparedColumn(index - 2)
			}
			opened.isRow = len(lists) == 1 && t.hasKeyword(index-1, " VALUES , ")
			lists = append(lists, opened)
		case next.keyword == ")" && len(lists) > 1:
			if len(lists) == 2 && t.hasKeyword(index+1, " VALUES ") {
				insertedColumns = t[list.start+1 : index] // with their commas
			}
			lists = lists[:len(lists)-1]
		case next.keyword == ",":
			list.itemIndex++
		case next.keyword == "[": // its commas separate no items of the list
			*list = valueList{start: list.start}
		case next.kind == tokenString && t.hasKeyword(index-1, " > >> ") && t.hasKeyword(index-2, " - # "): // the key of a member
		case next.kind == tokenParameter, next.kind == tokenString, next.kind == tokenNumber:
			value := Value{Text: next.text, ParameterIndex: -1}
			if next.kind == tokenParameter {
				value = Value{ParameterIndex: parameterCount}
				if number, err := strconv.Atoi(next.text[1:]); err == nil {
					value.ParameterIndex = number - 1
				}
				parameterCount++
			}
			isItem := t.hasKeyword(index-1, " ( , ") && t.hasKeyword(index+1, " , ) ")
			switch {
			case !hasPlainColumns && next.kind != tokenNumber:
			case isItem && list.isRow && 2*list.itemIndex < len(insertedColumns):
				value.Column = insertedColumns[2*list.itemIndex].text
			case isItem:
				value.Column = list.comparedColumn
			case index+1 == len(t) || t.isIdentifier(index+1) || t.hasKeyword(index+1, " , ) ; "):
				value.Column = t.findComparedColumn(index - 1)
			}
			if next.kind != tokenNumber || value.Column != "" {
				values = append(values, value)
			}
		}
	}
	return values
}

// ListPlainColumns returns an element for each of the width columns in the result of text: the name of the bare
// column that it selects, "*" if a wildcard selects it, and otherwise "".
func ListPlainColumns(text string, dialect Dialect, width int) []string {
	t, columns := listFlatTokens(text, dialect), []string(nil)
	start := slices.IndexFunc(t, func(next flatToken) bool { return next.keyword == "RETURNING" })
	if start < 0 {
		start = slices.IndexFunc(t, func(next flatToken) bool { return next.keyword == "SELECT" })
	}
	if start < 0 || t.hasDerivedColumns() {
		return make([]string, width)
	}
	if start++; t.hasKeyword(start, " DISTINCT ALL ") {
		start++
	}
	for index, depth := start, 0; index <= len(t); index++ {
		switch {
		case t.hasKeyword(index, " ( [ "):
			depth++
		case t.hasKeyword(index, " ) ] "):
			depth--
		case index == len(t), depth == 0 && t.hasKeyword(index, " , FROM ; ") && !t.hasKeyword(index-1, " DISTINCT "):
			column, size := "", index-start
			hasAlias := size == 2 && t.isIdentifier(start+1) || size == 3 && t.hasKeyword(start+1, " AS ")
			if t.isIdentifier(start) && (size == 1 || hasAlias) || size == 1 && t.hasKeyword(start, " * ") {
				column = t[start].text
			}
			if columns, start = append(columns, column), index+1; !t.hasKeyword(index, " , ") {
				index = len(t)
			}
		}
	}
	columns = slices.CompactFunc(columns, func(first, second string) bool { return first == "*" && second == "*" })
	if wildcard := slices.Index(columns, "*"); wildcard >= 0 && len(columns) < width && !slices.Contains(columns[wildcard+1:], "*") {
		columns = slices.Insert(columns, wildcard, slices.Repeat([]string{"*"}, width-len(columns))...)
	}
	if len(columns) != width {
		return make([]string, width)
	}
	return columns
}
