package postgres

import (
	"slices"
	"strings"
)

type statementKind uint8

const (
	statementUnknown statementKind = iota
	statementNoEffect
	statementTables // only the tables are known
	statementSelect // these four name one table and, except for INSERT, one row
	statementInsert
	statementUpdate
	statementDelete
	statementBegin
	statementCommit
	statementRollback
	statementPrepareTransaction
	statementSavepoint
	statementReleaseSavepoint
	statementRollbackToSavepoint
	statementSet
	statementCreateTemporary
	statementListen
	statementNotify
	statementAdvisoryLock
	statementAdvisoryUnlock
)

// term is `column = operand` or, in an assignment, `column = column + operand`. The
// operand is a constant, a parameter, or of kind tokenEnd for any other expression.
type term struct {
	column    string
	operand   token
	deltaSign int64
}

// statement is what is known about one SQL statement before it is executed.
type statement struct {
	kind                      statementKind
	name                      string // of the table, savepoint, channel or setting
	schema                    string // of the table, if the statement names it
	operand                   token  // the payload of NOTIFY, the key of an advisory lock or the value of a setting
	conditions                []term
	rows                      [][]term // the rows of INSERT; one row of assignments for UPDATE
	keyColumns                []string // of INSERT
	resultColumns             []string // "" for an expression; "*" if the row description has the names
	readTables, writtenTables []string
	locksRow                  bool // SELECT FOR UPDATE
	ignoresConflict           bool // ON CONFLICT DO NOTHING
	updatesConflict           bool // ON CONFLICT DO UPDATE
	hasConflictTarget         bool // ON CONFLICT names columns
	hasCommonTable            bool // WITH, whose writes the command tag does not count
	callsUnknownFunction      bool // the function may write any table
}

// nullText is the value of NULL. Text values cannot contain a zero byte.
const nullText = "\x00null"

func parseStatement(tokens []token) *statement {
	parsed := &statement{callsUnknownFunction: hasUnknownFunction(tokens), hasCommonTable: slices.Contains(tokens, token{"with", tokenWord})}
	parsed.findTables(tokens)
	p := &parser{tokens}
	rowKind, isSimple := statementUnknown, false
	switch keyword := p.takeToken().text; keyword {
	case "select":
		if parsed.parseFunctionCall(parser{p.tokens}) {
			parsed.callsUnknownFunction = false
			return parsed
		}
		rowKind, isSimple = statementSelect, parsed.parseSelect(p)
	case "insert":
		rowKind, isSimple = statementInsert, parsed.parseInsert(p)
	case "update":
		rowKind, isSimple = statementUpdate, parsed.parseUpdate(p)
	case "delete":
		rowKind, isSimple = statementDelete, p.accept("from") && parsed.parseTable(p) && parsed.parseConditions(p) && parsed.parseReturning(p)
	default:
		if parsed.parseCommand(keyword, p) {
			return parsed
		}
	}
	switch tableCount := len(parsed.readTables) + len(parsed.writtenTables); {
	case isSimple && tableCount == 1 && len(tokens) < maxTokenCount:
		parsed.kind = rowKind
	case tableCount > 0:
		parsed.kind = statementTables
	case rowKind == statementSelect && !parsed.callsUnknownFunction:
		parsed.kind = statementNoEffect
	}
	return parsed
}

// parseCommand parses the statements that name no table.
func (s *statement) parseCommand(keyword string, p *parser) bool {
	switch keyword {
	case "begin", "start":
		s.kind, s.operand = statementBegin, findIsolationLevel(p)
	case "set":
		s.parseSet(p)
	case "create":
		if _ = p.accept("local") || p.accept("global"); !p.accept("temp", "table") && !p.accept("temporary", "table") {
			return false
		}
		p.accept("if", "not", "exists")
		s.kind, s.name = statementCreateTemporary, p.takeName()
	case "release":
		p.accept("savepoint")
		s.kind, s.name = statementReleaseSavepoint, p.takeName()
	case "commit", "end":
		s.kind = statementCommit
		if p.accept("prepared") { // PREPARE TRANSACTION has the writes
			s.kind = statementNoEffect
		}
	case "rollback", "abort":
		s.kind = statementRollback
		if slices.Contains(p.tokens, token{"to", tokenWord}) {
			s.kind, s.name = statementRollbackToSavepoint, p.tokens[len(p.tokens)-1].text
		}
	case "savepoint":
		s.kind, s.name = statementSavepoint, p.takeName()
	case "listen":
		s.kind, s.name = statementListen, p.takeName()
	case "notify":
		s.kind, s.name, s.operand = statementNotify, p.takeName(), token{"", tokenString}
		if p.accept(",") {
			s.operand = parseOperand(p)
		}
	case "show", "reset", "unlisten", "deallocate", "discard", "vacuum", "analyze":
		s.kind = statementNoEffect
	case "prepare", "explain", "declare": // they name tables but need not touch them now
		if keyword == "prepare" && p.accept("transaction") && p.peekToken().kind == tokenString {
			s.kind = statementPrepareTransaction
		}
	default:
		return false
	}
	return true
}

// findIsolationLevel returns the first word of the level, or a token of kind tokenEnd.
func findIsolationLevel(p *parser) token {
	for !p.isAtEnd() && !p.accept("isolation", "level") {
		p.takeToken()
	}
	return p.takeToken()
}

func (s *statement) parseSet(p *parser) {
	switch s.kind = statementSet; {
	case p.accept("transaction"):
		s.name, s.operand = settingIsolation, findIsolationLevel(p)
	case p.accept("session", "characteristics"):
		s.name, s.operand = settingDefaultIsolation, findIsolationLevel(p)
	case p.accept("schema"):
		s.name, s.operand = settingSearchPath, p.takeToken()
	default:
		_ = p.accept("session") || p.accept("local")
		s.name = p.takeName()
		_ = p.accept("to") || p.accept("=")
		s.operand = p.takeToken()
	}
}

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
		for hasTable := tables != nil; hasTable; hasTable = p.accept(",") {
			_ = p.accept("table") || p.accept("only") || p.accept("if", "exists") || p.accept("if", "not", "exists")
			if name := p.takeName(); name != "" && name != "stdin" && !slices.Contains(*tables, name) && len(*tables) < maxTableCount {
				*tables = append(*tables, name)
			}
			if p.accept("as"); len(p.tokens) > 1 && p.tokens[1] == (token{",", tokenSymbol}) {
				p.takeName() // an alias
			}
		}
	}
}

// isCopyFrom takes the tokens after COPY.
func isCopyFrom(p parser) bool {
	p.takeExpression("from", "to")
	return p.accept("from")
}

// maxTableCount bounds the tables of one statement.
const maxTableCount = 256

// parseOperand returns a token of kind tokenEnd unless p holds exactly a constant or parameter, with any casts.
func parseOperand(p *parser) token {
	isNegative := p.accept("-")
	operand := p.takeToken()
	if p.accept("::") {
		p.takeName()
	}
	switch {
	case !p.isAtEnd(), isNegative && operand.kind != tokenNumber:
	case isNegative:
		return token{"-" + operand.text, tokenNumber}
	case operand.kind == tokenString, operand.kind == tokenNumber, operand.kind == tokenParameter:
		return operand
	case operand == token{"null", tokenWord}:
		return token{nullText, tokenString}
	case operand == token{"true", tokenWord}, operand == token{"false", tokenWord}:
		return token{operand.text[:1], tokenString} // as the server prints it
	}
	return token{}
}

func (s *statement) parseFunctionCall(p parser) bool {
	name := p.takeName()
	if !p.accept("(") {
		return false
	}
	first := parseOperand(p.takeExpression())
	switch s.operand = first; {
	case name == "pg_advisory_lock":
		s.kind = statementAdvisoryLock
	case name == "pg_advisory_unlock":
		s.kind = statementAdvisoryUnlock
	case name == "pg_notify" && first.kind == tokenString && p.accept(","):
		s.kind, s.name, s.operand = statementNotify, first.text, parseOperand(p.takeExpression())
	}
	if !p.accept(")") || !p.isAtEnd() {
		s.kind = statementUnknown
	}
	return s.kind != statementUnknown
}

func (s *statement) parseTable(p *parser) bool {
	s.schema, s.name = p.takeQualifiedName()
	return s.name != ""
}

func (s *statement) parseResultColumns(p *parser) {
	for hasColumn := true; hasColumn; hasColumn = p.accept(",") {
		expression := p.takeExpression("from")
		column := "*"
		if !expression.accept("*") {
			column = expression.takeName()
		}
		if !expression.isAtEnd() && !expression.accept("as") {
			column = ""
		}
		s.resultColumns = append(s.resultColumns, column)
	}
}

func (s *statement) parseReturning(p *parser) bool {
	if p.accept("returning") {
		s.parseResultColumns(p)
	}
	return p.isAtEnd()
}

// parseConditions accepts only WHERE with a conjunction of equalities.
func (s *statement) parseConditions(p *parser) bool {
	for hasCondition := p.accept("where"); hasCondition; hasCondition = p.accept("and") {
		expression := p.takeExpression("and", "returning", "for", "limit")
		condition := term{column: expression.takeName()}
		if expression.accept("=") || expression.accept("is") {
			condition.operand = parseOperand(expression)
		}
		if condition.column == "" || condition.operand.kind == tokenEnd {
			return false
		}
		s.conditions = append(s.conditions, condition)
	}
	slices.SortStableFunc(s.conditions, func(a, b term) int { return strings.Compare(a.column, b.column) })
	return len(s.conditions) > 0
}

func (s *statement) parseSelect(p *parser) bool {
	if s.parseResultColumns(p); !p.accept("from") || !s.parseTable(p) || !s.parseConditions(p) {
		return false
	}
	if p.accept("limit") && p.takeToken().text == "0" {
		return false
	}
	s.locksRow = p.accept("for", "update") || p.accept("for", "no", "key", "update")
	return p.isAtEnd()
}

func parseAssignments(p *parser) (assignments []term, isValid bool) {
	for hasAssignment := p.accept("set"); hasAssignment; hasAssignment = p.accept(",") {
		assignment := term{column: p.takeName()}
		if assignment.column == "" || !p.accept("=") {
			return nil, false
		}
		expression := p.takeExpression("where", "returning", "from")
		isExcluded := expression.peekToken() == excludedValue
		switch rest := *expression; {
		case rest.takeName() != assignment.column:
			assignment.operand = parseOperand(expression)
		case isExcluded && rest.isAtEnd():
			assignment.operand = excludedValue
		case rest.accept("+"):
			assignment.deltaSign, assignment.operand = 1, parseOperand(&rest)
		case rest.accept("-"):
			assignment.deltaSign, assignment.operand = -1, parseOperand(&rest)
		}
		assignments = append(assignments, assignment)
	}
	return assignments, len(assignments) > 0
}

// excludedValue is the operand of `column = EXCLUDED.column`.
var excludedValue = token{"excluded", tokenWord}

func (s *statement) parseUpdate(p *parser) bool {
	hasTable := s.parseTable(p)
	assignments, isValid := parseAssignments(p)
	s.rows = [][]term{assignments}
	return hasTable && isValid && s.parseConditions(p) && s.parseReturning(p)
}

// parseNames parses a list of names in parentheses, or returns nil.
func parseNames(p *parser) (names []string) {
	for hasName := p.accept("("); hasName; hasName = p.accept(",") {
		names = append(names, p.takeName())
	}
	if !p.accept(")") || slices.Contains(names, "") {
		return nil
	}
	return names
}

func (s *statement) parseInsert(p *parser) bool {
	if !p.accept("into") || !s.parseTable(p) {
		return false
	}
	columns := parseNames(p)
	for hasRow := len(columns) > 0 && p.accept("values"); hasRow; hasRow = p.accept(",") {
		var row []term
		for separator := "("; len(row) < len(columns) && p.accept(separator); separator = "," {
			row = append(row, term{column: columns[len(row)], operand: parseOperand(p.takeExpression())})
		}
		if s.rows = append(s.rows, row); len(row) < len(columns) || !p.accept(")") {
			return false
		}
	}
	if len(s.rows) == 0 {
		return false
	}
	s.keyColumns = columns[:1]
	return (!p.accept("on", "conflict") || s.parseConflictClause(p)) && s.parseReturning(p)
}

// parseConflictClause makes unknown the columns whose value depends on whether the row existed.
func (s *statement) parseConflictClause(p *parser) bool {
	if target := parseNames(p); target != nil {
		s.keyColumns, s.hasConflictTarget = slices.Sorted(slices.Values(target)), true
	}
	if s.ignoresConflict = p.accept("do", "nothing"); s.ignoresConflict || !p.accept("do", "update") {
		return s.ignoresConflict
	}
	s.updatesConflict = true
	assignments, isValid := parseAssignments(p)
	if len(s.rows)*len(s.rows[0])*len(assignments) > maxTokenCount {
		return false
	}
	for _, assignment := range assignments {
		isValid = isValid && slices.ContainsFunc(s.rows[0], func(inserted term) bool { return inserted.column == assignment.column })
	}
	for _, row := range s.rows {
		for index := range row {
			inserted := &row[index]
			if !slices.Contains(s.keyColumns, inserted.column) && !slices.Contains(assignments, *inserted) &&
				!slices.Contains(assignments, term{column: inserted.column, operand: excludedValue}) {
				inserted.operand = token{}
			}
		}
	}
	return isValid
}
