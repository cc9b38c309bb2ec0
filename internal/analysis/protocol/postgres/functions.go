package postgres

import (
	"slices"
	"strings"
)

// harmlessWords may precede a parenthesis without calling a function that writes a table:
// keywords, type names and common built-in functions.
const harmlessWords = " all and any array as between by case conflict else exists filter from having in is join lateral like limit not" +
	" offset on or over returning row select set some then union using values when where with" +
	" char character decimal numeric timestamp varchar varying" +
	" abs array_agg avg cast clock_timestamp coalesce concat count current_database current_schema current_setting currval date_trunc extract" +
	" gen_random_uuid greatest json_agg jsonb_agg jsonb_build_object jsonb_set lastval least length lower max min nextval now nullif" +
	" pg_backend_pid pg_sleep random replace round row_number string_agg substring sum to_char to_timestamp trim unnest upper version "

// hasUnknownFunction reports whether a data statement calls a function that may write.
func hasUnknownFunction(tokens []token) bool {
	if !slices.Contains([]string{"select", "insert", "update", "delete", "merge", "with", "values", "("}, tokens[0].text) {
		return false
	}
	for p := (parser{tokens}); !p.isAtEnd(); {
		isTable := p.acceptWords("into") || p.acceptWords("as") // a list of columns may follow
		if name := p.takeName(); name == "" {
			p.takeToken()
		} else if !isTable && p.peekToken() == (token{"(", tokenSymbol}) && !strings.Contains(harmlessWords, " "+name+" ") {
			return true
		}
	}
	return false
}
