package syntax

import (
	"strings"

	"reprise/internal/analysis/protocol"
)

func parseShape(shape string, isMySQL bool) *Statement {
	if len(shape) > maxShapeSize {
		return &Statement{}
	}
	builder := treeBuilder{shape: shape, isMySQL: isMySQL}
	t := builder.buildGroup("", 0)
	p := parser{Statement: &Statement{}, isMySQL: isMySQL, isInvalid: builder.isInvalid}
	if isMySQL && isCompound(t) {
		return &Statement{IsCompound: true}
	}
	if p.parseStatement(t); p.isInvalid {
		return &Statement{}
	}
	p.classifyStatement(t)
	return p.Statement
}

// isCompound reports whether a MySQL statement may contain semicolons.
func isCompound(t tokens) bool {
	if t.getAt(0).isWord("create", "alter") {
		return !t.hasWords("table") && (t.hasWords("procedure") || t.hasWords("function") || t.hasWords("trigger") || t.hasWords("event"))
	}
	return t.getAt(0).isWord("if", "while", "loop", "repeat", "for", "declare") || t.getAt(0).text == "case" || t.getAt(1).isWord(":") || t.acceptWords("begin", "not", "atomic")
}

func (p *parser) parseStatement(t tokens) {
	first := t.getAt(0)
	if startsStatement(t) {
		if p.Kind = KindData; len(t) == 2 && t[1].kind == tokenVariable {
			p.ShownSetting, _ = parseVariable(t[1].text)
		}
		p.parseQuery(t, true)
		return
	}
	t.takeToken()
	if !p.parseTransactionCommand(first.text, t) && !p.parseSessionCommand(first.text, t) {
		p.parseTableCommand(first.text, t)
	}
}

func (p *parser) parseTransactionCommand(keyword string, t tokens) bool {
	switch {
	case keyword == "begin", keyword == "start" && t.acceptWords("transaction"):
		p.Kind, p.TakesSnapshot = KindBegin, t.hasWords("consistent", "snapshot")
		p.addIsolation(SettingIsolation, t)
	case (keyword == "commit" || keyword == "rollback") && t.acceptWords("prepared"):
		p.Kind = KindFinishPrepared
	case keyword == "commit", keyword == "end":
		p.Kind, p.IsChained = KindCommit, t.hasWords("and", "chain")
	case keyword == "rollback" && t.hasWords("to"):
		p.Kind, p.Name = KindRollbackToSavepoint, t.getLast().text
	case keyword == "rollback", keyword == "abort":
		p.Kind, p.IsChained = KindRollback, t.hasWords("and", "chain")
	case keyword == "savepoint":
		p.Kind, p.Name = KindSavepoint, t.getLast().text
	case keyword == "release":
		p.Kind, p.Name = KindReleaseSavepoint, t.getLast().text
	case keyword == "prepare" && len(t) == 2 && t[0].isWord("transaction"):
		p.Kind = KindPrepareTransaction
	case keyword == "xa":
		return p.parseXACommand(t)
	default:
		return false
	}
	return true
}

// parseXACommand treats a MySQL XA transaction as one of its connection, which it is unless it outlives it.
func (p *parser) parseXACommand(t tokens) bool {
	switch t.takeToken().text {
	case "start", "begin":
		p.Kind = KindBegin
	case "commit":
		p.Kind = KindCommit
	case "rollback":
		p.Kind = KindRollback
	default:
		p.Kind = KindNoEffect
	}
	return true
}

func (p *parser) addIsolation(name string, t tokens) {
	if level, isFound := t.findWords("isolation", "level"); isFound {
		p.Settings = append(p.Settings, Setting{Name: name, Value: Operand{Kind: OperandWord, Text: level.getAt(0).text + " " + level.getAt(1).text}})
	}
}

func (p *parser) parseSessionCommand(keyword string, t tokens) bool {
	switch keyword {
	case "set":
		p.parseSet(t)
	case "reset":
		if !p.isMySQL {
			p.Kind, p.Settings = KindSet, []Setting{{Name: t.getAt(0).text, Value: Operand{Kind: OperandDefault}}}
		}
	case "show":
		if p.Kind, p.ShownSetting = KindNoEffect, t.getAt(0).text; t.hasWords("transaction", "isolation") || p.ShownSetting == SettingIsolation {
			p.ShownSetting = SettingIsolation
		}
		if t.skipWords("full", "extended"); t.getAt(0).isWord("tables", "table", "databases", "schemas", "columns", "fields", "index", "indexes", "keys", "create", "triggers", "grants") {
			p.Kind = KindShowSchema
		}
	case "describe", "desc":
		p.Kind = KindShowSchema
	case "discard":
		p.Kind, p.Name = KindDiscard, strings.TrimSuffix(t.getAt(0).text, "orary")
	case "use":
		p.Kind, p.Name = KindUse, t.getAt(0).text
	case "listen":
		p.Kind, p.Name = KindListen, t.getAt(0).text
	case "notify":
		call := Call{Name: "pg_notify", Arguments: []Operand{{Kind: OperandWord, Text: t.takeToken().text}, {Kind: OperandWord}}}
		if t.acceptWords(",") {
			call.Arguments[1] = parseOperand(t)
		}
		p.Kind, p.Calls, p.RequestAction = KindSet, []Call{call}, protocol.ActionPublish
	case "prepare":
		p.parsePrepare(t)
	case "execute":
		if !p.isMySQL { // MySQL passes the text and the arguments in variables
			p.Kind, p.Name, p.Arguments = KindExecute, t.takeToken().text, parseOperands(t.getAt(0).children)
			p.scanExpression(t)
		}
	case "do":
		if p.isMySQL {
			p.Kind = KindData
			p.scanExpression(t)
		}
	case "unlisten", "deallocate", "close", "fetch", "move", "vacuum", "checkpoint", "help":
		p.Kind = KindNoEffect
	default:
		return false
	}
	return true
}

func (p *parser) parsePrepare(t tokens) {
	if p.Kind = KindNoEffect; p.isMySQL {
		return
	}
	body, _ := t.findWords("as")
	inner := parser{Statement: &Statement{Kind: KindData}}
	if inner.parseQuery(body, true); inner.isInvalid {
		inner.Statement = &Statement{}
	}
	inner.classifyStatement(body)
	p.Kind, p.Name, p.Prepared = KindPrepare, t.getAt(0).text, inner.Statement
}

// parseVariable returns the setting that a MySQL system variable stands for. isBare means that it has no scope.
func parseVariable(variable string) (name string, isBare bool) {
	name = strings.TrimPrefix(strings.TrimPrefix(strings.TrimPrefix(variable, "@@"), "session."), "local.")
	if name == "tx_isolation" || name == SettingIsolation {
		return SettingDefaultIsolation, "@@"+name == variable
	}
	return name, false
}

func (p *parser) parseSet(t tokens) {
	p.Kind = KindSet
	if statement, isFound := t.findWords("for"); isFound && p.isMySQL && t.acceptWords("statement") && !statement.getAt(0).isWord("set") {
		p.Kind = KindUnknown
		p.parseStatement(statement)
		return
	}
	isGlobal, isLocal := t.acceptWords("global"), t.acceptWords("local")
	isSession := t.acceptWords("session") || isLocal && p.isMySQL
	switch {
	case isGlobal, t.acceptWords("transaction", "snapshot"):
		p.Kind = KindUnknown
	case t.acceptWords("characteristics"), p.isMySQL && isSession && t.acceptWords("transaction"):
		p.addIsolation(SettingDefaultIsolation, t)
	case t.acceptWords("transaction"):
		p.addIsolation(SettingIsolation, t)
	case p.isMySQL:
		p.parseMySQLAssignments(t)
	default:
		name := t.takeToken().text
		if t.skipWords("to", "="); name == "schema" {
			name = SettingSearchPath
		}
		p.Settings = []Setting{{name, parseSettingValue(t.splitAt(",")[0]), isLocal}}
	}
}

func (p *parser) parseMySQLAssignments(t tokens) {
	for _, element := range t.splitAt(",") {
		element.skipWords("session", "local")
		name, isBare := parseVariable(element.takeToken().text)
		if isBare { // it applies to the next transaction only
			name = SettingIsolation
		}
		element.skipWords("=", ":=")
		p.Settings = append(p.Settings, Setting{Name: name, Value: parseSettingValue(element)})
		p.scanExpression(element)
	}
}

func parseSettingValue(t tokens) Operand {
	if len(t) == 1 && t[0].isName() && !t[0].isWord("default") {
		return Operand{Kind: OperandWord, Text: t[0].text}
	}
	return parseOperand(t)
}

func (p *parser) parseTableCommand(keyword string, t tokens) {
	switch keyword {
	case "create":
		p.parseCreate(t)
	case "alter":
		if p.Kind = KindDefinition; t.acceptWords("table") {
			t.skipWords("if", "exists", "only")
			p.addTable(&t, ActionAlter)
		}
	case "drop":
		p.Kind, p.DropsTemporaryTables = KindDefinition, t.acceptWords("temporary")
		if t.acceptWords("table") || t.acceptWords("tables") {
			p.addTables(t, ActionDrop)
		}
	case "truncate":
		p.Kind = KindDefinition
		p.addTables(t, ActionTruncate)
	case "grant", "revoke", "comment", "rename", "refresh", "reindex":
		p.Kind = KindDefinition
	case "lock":
		p.parseLock(t)
	case "unlock":
		p.Kind = KindUnlockTables
	case "copy":
		p.parseCopy(t)
	case "load":
		if rest, isFound := t.findWords("into", "table"); isFound {
			p.Kind = KindData
			p.addTable(&rest, ActionModify)
		}
	case "declare": // a cursor sees the state at this statement
		query, _ := t.findWords("for")
		p.Kind = KindData
		p.parseQuery(query, false)
	case "explain", "analyze", "analyse":
		p.parseExplain(keyword, t)
	}
}

func (p *parser) addTables(t tokens, action Action) {
	for _, element := range t.splitAt(",") {
		element.skipWords("table", "tables", "if", "exists", "only")
		p.addTable(&element, action)
	}
}

func (p *parser) parseLock(t tokens) {
	p.Kind = KindLockTables
	p.addTables(t, ActionRead)
	mode, _ := t.findWords("in")
	for index, element := range t.splitAt(",") {
		// A weaker mode does not exclude itself.
		if p.Tables[index].Lock = LockExclusive; p.isMySQL && !element.hasWords("write") || mode.getAt(0).isWord("row") || mode.hasWords("share", "mode") {
			p.Tables[index].Lock = LockShared
		}
	}
}

func (p *parser) parseCreate(t tokens) {
	t.skipWords("or", "replace", "local", "global", "unlogged", "unique")
	isTemporary := t.acceptWords("temp") || t.acceptWords("temporary")
	if p.Kind = KindDefinition; !t.acceptWords("table") {
		if table, isFound := t.findWords("on"); isFound && t.getAt(0).isWord("index") {
			table.skipWords("only")
			p.addTable(&table, ActionAlter)
		}
		return
	}
	t.acceptWords("if", "not", "exists")
	rest := t
	if schema, name := rest.takeQualifiedName(); isTemporary || schema == "pg_temp" {
		p.Kind, p.TemporaryTable, p.IsDroppedOnCommit = KindData, name, t.hasWords("on", "commit", "drop")
	} else {
		p.addTable(&t, ActionAlter)
	}
	rest.takeUntil(func(all tokens, index int) bool {
		return all[index].isWord("select") || all.getAt(index-1).isWord("as") || startsQuery(all[index].children)
	})
	if size := len(rest); rest.getLast().isWord("data") && rest.getAt(size-2).isWord("with", "no") {
		rest = rest[:size-2]
		if rest.getLast().isWord("with") {
			rest = rest[:size-3]
		}
	}
	if len(rest) > 0 {
		p.parseQuery(rest, false)
	}
}

func (p *parser) parseCopy(t tokens) {
	switch p.Kind = KindData; {
	case t.getAt(0).isParenthesized():
		p.parseQuery(t[0].children, false)
	case t.hasWords("from"):
		p.addTable(&t, ActionInsert).IsCounted = true
	default:
		p.addTable(&t, ActionRead)
	}
}

// parseExplain finds the statement that EXPLAIN ANALYZE or MariaDB's ANALYZE executes.
func (p *parser) parseExplain(keyword string, t tokens) {
	options := t.takeUntil(func(all tokens, index int) bool {
		return startsStatement(all[index:]) && !all[index].isWord("table") || all[index].isWord("execute", "create")
	})
	options = append(options[:len(options):len(options)], options.getAt(0).children...)
	if p.Kind = KindNoEffect; len(t) > 0 && (keyword != "explain" || options.hasWords("analyze") || options.hasWords("analyse")) {
		p.Kind = KindData
		p.parseQuery(t, false)
	}
}
