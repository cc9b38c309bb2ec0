package postgres

import (
	"slices"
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
		rowKind, isSimple = statementDelete, p.acceptWords("from") && parsed.parseTable(p) && parsed.parseConditions(p) && parsed.parseReturning(p)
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
		if _ = p.acceptWords("local") || p.acceptWords("global"); !p.acceptWords("temp", "table") && !p.acceptWords("temporary", "table") {
			return false
		}
		p.acceptWords("if", "not", "exists")
		s.kind, s.name = statementCreateTemporary, p.takeName()
	case "release":
		p.acceptWords("savepoint")
		s.kind, s.name = statementReleaseSavepoint, p.takeName()
	case "commit", "end":
		s.kind = statementCommit
		if p.acceptWords("prepared") { // PREPARE TRANSACTION has the writes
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
		if p.acceptWords(",") {
			s.operand = parseOperand(p)
		}
	case "show", "reset", "unlisten", "deallocate", "discard", "vacuum", "analyze":
		s.kind = statementNoEffect
	case "prepare", "explain", "declare": // they name tables but need not touch them now
		if keyword == "prepare" && p.acceptWords("transaction") && p.peekToken().kind == tokenString {
			s.kind = statementPrepareTransaction
		}
	default:
		return false
	}
	return true
}

// findIsolationLevel returns the first word of the level, or a token of kind tokenEnd.
func findIsolationLevel(p *parser) token {
	for !p.isAtEnd() && !p.acceptWords("isolation", "level") {
		p.takeToken()
	}
	return p.takeToken()
}

func (s *statement) parseSet(p *parser) {
	switch s.kind = statementSet; {
	case p.acceptWords("transaction"):
		s.name, s.operand = settingIsolation, findIsolationLevel(p)
	case p.acceptWords("session", "characteristics"):
		s.name, s.operand = settingDefaultIsolation, findIsolationLevel(p)
	case p.acceptWords("schema"):
		s.name, s.operand = settingSearchPath, p.takeToken()
	default:
		_ = p.acceptWords("session") || p.acceptWords("local")
		s.name = p.takeName()
		_ = p.acceptWords("to") || p.acceptWords("=")
		s.operand = p.takeToken()
	}
}

// parseOperand returns a token of kind tokenEnd unless p holds exactly a constant or parameter, with any casts.
func parseOperand(p *parser) token {
	isNegative := p.acceptWords("-")
	operand := p.takeToken()
	if p.acceptWords("::") {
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
	if !p.acceptWords("(") {
		return false
	}
	first := parseOperand(p.takeExpression())
	switch s.operand = first; {
	case name == "pg_advisory_lock":
		s.kind = statementAdvisoryLock
	case name == "pg_advisory_unlock":
		s.kind = statementAdvisoryUnlock
	case name == "pg_notify" && first.kind == tokenString && p.acceptWords(","):
		s.kind, s.name, s.operand = statementNotify, first.text, parseOperand(p.takeExpression())
	}
	if !p.acceptWords(")") || !p.isAtEnd() {
		s.kind = statementUnknown
	}
	return s.kind != statementUnknown
}
