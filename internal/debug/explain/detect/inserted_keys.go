package detect

import (
	"strconv"
	"strings"
	"unicode"

	"reprise/internal/debug/explain/graph"
)

// An INSERT without column names has no footprint, so only its text shows which keys it cannot have created.

const (
	literalExpression = `(?:'[^'\\]*'|-?\d+(?:\.\d+)?|\w+(?:\(\))?)`
	rowExpression     = `\(\s*` + literalExpression + `(?:\s*,\s*` + literalExpression + `)*\s*\)`
)

var (
	getLiteralPattern          = graph.CompileLazily(literalExpression)
	getRowPattern              = graph.CompileLazily(rowExpression)
	getPositionalInsertPattern = graph.CompileLazily(`(?i)^\s*insert\s+into\s+([\w."]+)\s+values\s*(` + rowExpression + `(?:\s*,\s*` + rowExpression +
		`)*)\s*(?:on\s+conflict\s+do\s+nothing\s*)?(?:returning\s[\w\s,*]+)?;?\s*\x00$`)
	// getColumnKeyPattern is getViolatedKeyPattern for an index without expressions.
	getColumnKeyPattern = graph.CompileLazily(`\x00D[^()\x00]*\([\w", ]+\)=\(([^\x00]*)\) `)
)

// parsePositionalInsert returns the table and the rows of a simple PostgreSQL query that is one INSERT without column names.
// For any other request, rows is nil.
func parsePositionalInsert(sent []byte) (table string, rows [][]string) {
	const headerSize = 5
	if len(sent) < headerSize || sent[0] != 'Q' {
		return "", nil
	}
	match := getPositionalInsertPattern().FindStringSubmatch(string(sent[headerSize:]))
	if match == nil {
		return "", nil
	}
	for _, row := range getRowPattern().FindAllString(match[2], -1) {
		rows = append(rows, getLiteralPattern().FindAllString(row, -1))
	}
	return match[1], rows
}

// insertsOtherKeys reports whether every row of write differs from the duplicate key that the error of rejected quotes.
// Any one value of a composite key may be the default of an omitted column, so all must differ.
func insertsOtherKeys(rejected, write *graph.Operation) bool {
	key := getColumnKeyPattern().FindSubmatch(rejected.Received)
	if key == nil {
		return false
	}
	writtenTable, writtenRows := parsePositionalInsert(write.Sent)
	if writtenRows == nil {
		return false
	}
	rejectedTable, rejectedRows := parsePositionalInsert(rejected.Sent)
	if rejectedTable != writtenTable {
		return false
	}
	for value := range strings.SplitSeq(string(key[1]), ", ") {
		for _, writtenRow := range writtenRows {
			if mayShareValue(rejectedRows, writtenRow, value) {
				return false
			}
		}
	}
	return true
}

// mayShareValue reports whether writtenRow can have value in a column in which one of rejectedRows can have it.
func mayShareValue(rejectedRows [][]string, writtenRow []string, value string) bool {
	hasLiteral := false
	for _, row := range rejectedRows {
		if len(row) < len(writtenRow) { // the value may be the default of an omitted column
			return true
		}
		for column, literal := range row {
			isValue := strings.Trim(literal, "'") == value
			hasLiteral = hasLiteral || isValue
			if column >= len(writtenRow) {
				if isValue {
					return true
				}
				continue
			}
			// A sequence gives no two rows the same value.
			areDefaults := strings.EqualFold(literal, "default") && strings.EqualFold(writtenRow[column], literal)
			isGenerated := unicode.IsLetter(rune(literal[0])) && !areDefaults
			if (isValue || isGenerated) && mayStoreValue(writtenRow[column], value) {
				return true
			}
		}
	}
	return !hasLiteral
}

// mayStoreValue reports whether a column of some type can show literal as value.
func mayStoreValue(literal, value string) bool {
	text := strings.TrimSpace(strings.Trim(literal, "'"))
	number, numberError := strconv.ParseInt(text, 10, 64)
	if expected, err := strconv.ParseInt(value, 10, 64); err == nil && numberError == nil {
		return number == expected
	} else if !strings.HasPrefix(literal, "'") { // a fraction may be rounded, and DEFAULT or a function may have any value
		return true
	}
	// Booleans, dates, times and addresses have several spellings. Those of a number or an IPv4 address differ in length.
	isHexadecimal := strings.Trim(value, "0123456789abcdef:-") == "" && strings.ContainsAny(value, ":-")
	hasSpellings := isHexadecimal || strings.IndexFunc(value, unicode.IsLetter) != 0 || value == "t" || value == "f"
	if strings.Trim(value, "0123456789.") == "" {
		hasSpellings = len(text) != len(value)
	}
	return hasSpellings || strings.EqualFold(strings.Map(keepAlphanumeric, text), strings.Map(keepAlphanumeric, value))
}

// keepAlphanumeric is a mapping for strings.Map that drops every character but letters and digits.
func keepAlphanumeric(character rune) rune {
	if unicode.IsLetter(character) || unicode.IsDigit(character) {
		return character
	}
	return -1
}
