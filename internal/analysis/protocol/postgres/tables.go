package postgres

import (
	"slices"
)

// findTables collects the names after the keywords that introduce a table. It may find
// too many, as in EXTRACT(year FROM column), which only adds keys that nothing writes.
func (s *statement) findTables(tokens []token) {
	p := &parser{tokens}
	for previous := ""; !p.isAtEnd(); {
		next, tables := p.takeToken(), &s.writtenTables
		keyword, isContinuation := next.text, previous == "for" || previous == "do" || previous == "key" || previous == "on" || previous == "then"
		switch {
		case next.kind != tokenWord:
			tables = nil
		case keyword == "into", keyword == "truncate", keyword == "from" && previous == "delete", keyword == "update" && !isContinuation,
			keyword == "table" && (previous == "create" || previous == "alter" || previous == "drop" || previous == "unlogged"):
		case keyword == "copy" && isCopyFrom(*p):
		case keyword == "from" && previous != "distinct", keyword == "join", keyword == "copy":
			tables = &s.readTables
		default:
			tables = nil
		}
		previous = keyword
		for hasTable := tables != nil; hasTable; hasTable = p.acceptWords(",") {
			_ = p.acceptWords("table") || p.acceptWords("only") || p.acceptWords("if", "exists") || p.acceptWords("if", "not", "exists")
			if name := p.takeName(); name != "" && name != "stdin" && !slices.Contains(*tables, name) && len(*tables) < maxTableCount {
				*tables = append(*tables, name)
			}
			if p.acceptWords("as"); len(p.tokens) > 1 && p.tokens[1] == (token{",", tokenSymbol}) {
				p.takeName() // an alias
			}
		}
	}
}

// isCopyFrom takes the tokens after COPY.
func isCopyFrom(p parser) bool {
	p.takeExpression("from", "to")
	return p.acceptWords("from")
}

// maxTableCount bounds the tables of one statement.
const maxTableCount = 256
