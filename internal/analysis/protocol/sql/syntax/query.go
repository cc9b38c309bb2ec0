package syntax

import "slices"

// maxTableCount bounds the table references and common table expressions of a statement. With more it has KindUnknown.
const maxTableCount = 1 << 10

// parser fills one Statement.
type parser struct {
	*Statement
	isMySQL, isInvalid bool
	commonTables       []string // the names that WITH has defined
}

// source is an element of FROM. Its table is nil for a subquery, a function or a common table expression.
type source struct {
	alias string
	table *Table
}

// scope is the FROM clause of one query, or the tables of one modification.
type scope struct {
	sources      []source
	predicates   []tokens // of WHERE and of inner joins
	limit        *Operand
	hasOuterJoin bool
	isFiltered   bool
	// whereClause is the last of predicates. Unlike the condition of a join, it applies to every source.
	whereClause tokens
	// countsAllRows means that the server reads the rows beyond limit too.
	countsAllRows bool
	// firstTableIndex and endTableIndex delimit the sources and their subqueries in Statement.Tables.
	firstTableIndex, endTableIndex int
}

// findTable returns nil if the table of a column with the qualifier is not known.
func (s *scope) findTable(qualifier string) (found *Table) {
	matchCount := 0
	for _, candidate := range s.sources {
		if qualifier == "" || qualifier == candidate.alias {
			found, matchCount = candidate.table, matchCount+1
		}
	}
	if matchCount != 1 {
		return nil
	}
	return found
}

func (p *parser) addTable(t *tokens, action Action) *Table {
	table := &Table{Action: action}
	table.Schema, table.Name = t.takeQualifiedName()
	p.isInvalid = p.isInvalid || table.Name == "" || len(p.Tables) >= maxTableCount
	p.Tables = append(p.Tables, table)
	return table
}

// parseQuery parses a statement that may be nested in another. isOutermost means that the reply is its result.
func (p *parser) parseQuery(t tokens, isOutermost bool) {
	outerCount := len(p.commonTables)
	if t.acceptWords("with") {
		p.parseCommonTables(&t)
	}
	switch {
	case p.isInvalid:
	case t.getAt(0).isWord("insert", "replace"):
		p.parseInsert(t, isOutermost)
	case t.acceptWords("update"):
		p.parseUpdate(t, isOutermost)
	case t.acceptWords("delete"):
		p.parseDelete(t, isOutermost)
	case t.acceptWords("merge", "into"):
		p.parseMerge(t, isOutermost)
	default:
		branches := t.splitAt("union", "intersect", "except")
		for _, branch := range branches {
			branch.skipWords("all", "distinct")
			p.parseBranch(branch, isOutermost && len(branches) == 1)
		}
	}
	p.commonTables = p.commonTables[:outerCount]
}

func (p *parser) parseCommonTables(t *tokens) {
	isRecursive := t.acceptWords("recursive")
	for hasNext := true; hasNext && !p.isInvalid; hasNext = t.acceptWords(",") {
		name := t.takeToken().text
		header := t.takeUntil(func(all tokens, index int) bool { return all[index].kind == tokenGroup && index > 0 })
		if isRecursive {
			p.commonTables = append(p.commonTables, name)
		}
		p.parseQuery(t.takeToken().children, false)
		p.commonTables = append(p.commonTables, name)
		p.isInvalid = p.isInvalid || !header.hasWords("as") || len(p.commonTables) > maxTableCount
	}
}

func (p *parser) parseBranch(t tokens, isOutermost bool) {
	current := &scope{firstTableIndex: len(p.Tables)}
	switch first := t.takeToken(); {
	case first.isWord("select"):
		p.parseSelect(t, isOutermost)
		return
	case first.isParenthesized():
		p.parseQuery(first.children, false)
	case first.isWord("values"):
		p.scanExpression(t.takeUntil(startsClause))
	case first.isWord("table"):
		p.parseSources(t.takeUntil(startsClause), current)
	default:
		p.isInvalid = true
	}
	current.endTableIndex = len(p.Tables)
	p.parseClauses(t, current)
}

// startsClause reports whether a clause of a query or modification starts at index.
func startsClause(t tokens, index int) bool {
	previous, next := t.getAt(index-1), t.getAt(index+1)
	if t[index].kind != tokenWord {
		return false
	}
	switch t[index].text {
	case "where", "having", "limit", "offset", "fetch", "into", "returning":
		return true
	case "from":
		return !previous.isWord("distinct")
	case "group", "order":
		return next.isWord("by") && !previous.isWord("for") // USE INDEX FOR ORDER BY
	case "window":
		return t.getAt(index + 2).isWord("as")
	case "for":
		return next.isWord("update", "share", "no", "key", "read")
	case "lock":
		return next.isWord("in") && t.getAt(index+2).isWord("share")
	default:
		return false
	}
}

func (p *parser) parseSelect(t tokens, isOutermost bool) {
	current := &scope{countsAllRows: t.hasWords("sql_calc_found_rows")}
	t.skipWords("all", "high_priority", "straight_join", "sql_no_cache", "sql_cache", "sql_calc_found_rows", "sql_small_result", "sql_big_result", "sql_buffer_result")
	if current.isFiltered = t.acceptWords("distinct") || t.acceptWords("distinctrow"); current.isFiltered && t.acceptWords("on") {
		p.scanExpression(tokens{t.takeToken()})
	}
	list := t.takeUntil(startsClause)
	// These clauses return other than one row for each row of the tables.
	isSummary := mayChangeRowCount(list) || t.hasWords("into") || t.hasWords("group", "by") || t.hasWords("having")
	if ordering, isOrdered := t.findWords("order", "by"); isOrdered {
		isSummary = isSummary || mayChangeRowCount(ordering)
	}
	for index, element := range list.splitAt(",") {
		callCount := len(p.Calls)
		p.scanExpression(element)
		if isOutermost && len(t) == 0 && !isSummary && len(p.Calls) == callCount+1 && isCall(trimAlias(element), p.Calls[callCount].Name) {
			p.Calls[callCount].ResultIndex = index
		}
	}
	p.parseClauses(t, current)
	if isOutermost && !isSummary {
		for _, element := range current.sources {
			if element.table != nil {
				element.table.IsCounted = true
			}
		}
		p.parseResults(list, current)
	}
}

// isCall reports whether the expression is nothing but a call of the function.
func isCall(t tokens, function string) bool {
	t = trimCasts(t)
	if t.acceptWords("next", "value", "for") {
		return parseColumn(t).name != ""
	}
	_, name := t.takeQualifiedName()
	return name == function && len(t) == 1 && t[0].isParenthesized()
}

// trimAlias returns the expression of `expression AS alias`.
func trimAlias(t tokens) tokens {
	if size := len(t); size > 2 && t[size-2].isWord("as") {
		return t[:size-2]
	}
	return t
}

func (p *parser) parseResults(list tokens, current *scope) {
	for _, element := range list.splitAt(",") {
		element = trimAlias(element)
		var result Result
		if column := parseColumn(element); column.name != "" {
			result = Result{Table: current.findTable(column.qualifier), Column: column.name}
		} else if element.getLast().isWord("*") {
			// Before the dot there may also be a composite value, whose group matches no alias.
			result = Result{Table: current.findTable(element.getAt(len(element) - 3).text), IsStar: true}
		}
		p.Results = append(p.Results, result)
	}
}

// parseClauses parses what follows a select list or the assignments of UPDATE, and gives the tables their conditions.
// It returns the RETURNING clause.
func (p *parser) parseClauses(t tokens, current *scope) (returning tokens) {
	for len(t) > 0 && !p.isInvalid {
		p.isInvalid = !startsClause(t, 0)
		keyword := t.takeToken().text
		clause := t.takeUntil(startsClause)
		switch keyword {
		case "from":
			current.firstTableIndex = len(p.Tables)
			p.parseSources(clause, current)
			current.endTableIndex = len(p.Tables)
			continue
		case "into":
			p.parseInto(clause)
			continue
		case "for", "lock":
			p.parseLockingClause(clause, current)
		case "where":
			current.predicates, current.whereClause = append(current.predicates, clause), clause
		case "returning":
			returning = clause
		case "limit":
			current.limit = new(parseOperand(clause))
		case "offset", "fetch":
			current.isFiltered = true
		}
		p.scanExpression(clause)
	}
	p.resolveConditions(current)
	return returning
}

// parseInto handles SELECT INTO, which creates a table in PostgreSQL and sets variables in MySQL.
func (p *parser) parseInto(t tokens) {
	t.skipWords("local", "global", "unlogged")
	isTemporary := t.acceptWords("temp") || t.acceptWords("temporary")
	switch t.skipWords("table"); {
	case p.isMySQL:
	case isTemporary:
		_, p.TemporaryTable = t.takeQualifiedName()
	default:
		p.addTable(&t, ActionAlter)
	}
}

func (p *parser) parseLockingClause(t tokens, current *scope) {
	mode := LockShared
	if t.hasWords("update") {
		mode = LockExclusive
	} else if t.hasWords("read", "only") {
		return
	}
	locked := p.Tables[current.firstTableIndex:current.endTableIndex]
	if names, isRestricted := t.findWords("of"); isRestricted {
		var named []*Table
		for _, name := range names.splitAt(",") {
			named = append(named, current.findTable(name.getAt(0).text))
		}
		if !slices.Contains(named, nil) {
			locked = named
		}
	}
	for _, table := range locked {
		table.Lock, table.SkipsLocked = max(table.Lock, mode), table.SkipsLocked || t.hasWords("skip", "locked")
		current.isFiltered = current.isFiltered || table.SkipsLocked
	}
}

func (p *parser) resolveConditions(current *scope) {
	isFiltered := current.isFiltered || len(current.sources) > 1
	for _, predicate := range current.predicates {
		comparisons, isExact := p.parsePredicate(predicate)
		isFiltered = isFiltered || !isExact || len(predicate) == 0
		for _, found := range comparisons {
			// After an outer join, IS NULL also accepts the absence of a row, which depends on every row.
			if table := current.findTable(found.qualifier); table == nil || current.hasOuterJoin && found.Operator == OperatorIsNull {
				isFiltered = true
			} else {
				table.Conditions = append(table.Conditions, found.Condition)
			}
		}
	}
	for _, element := range current.sources {
		if element.table != nil {
			element.table.IsFiltered, element.table.Limit = isFiltered, current.limit
		}
	}
	if p.isMySQL && current.firstTableIndex < current.endTableIndex {
		p.addConstantComparisons(current)
	}
}

// addConstantComparisons gives the sources of a query, and those of its derived tables, their ConstantComparisons.
func (p *parser) addConstantComparisons(current *scope) {
	const maxComparisonCount = 8
	var comparisons []ConstantComparison
	if current.limit != nil && !current.countsAllRows {
		comparisons = append(comparisons, newNonzeroComparison(*current.limit))
	}
	comparisons = appendConstantComparisons(comparisons, current.whereClause)
	for _, table := range p.Tables[current.firstTableIndex:current.endTableIndex] {
		table.ConstantComparisons = append(table.ConstantComparisons, comparisons[:min(len(comparisons), maxComparisonCount)]...)
	}
}

func newNonzeroComparison(operand Operand) ConstantComparison {
	return ConstantComparison{Left: operand, Right: Operand{Kind: OperandNumber, Text: "0"}}
}

// appendConstantComparisons appends those that the MySQL predicate t implies.
func appendConstantComparisons(comparisons []ConstantComparison, t tokens) []ConstantComparison {
	if slices.ContainsFunc(t, func(current token) bool { return current.isWord("or", "||", "xor", ":=", "between") }) {
		return comparisons
	}
	for _, term := range t.splitAt("and") {
		switch first := term.getAt(0); {
		case len(term) == 1 && first.isParenthesized() && !startsQuery(first.children):
			comparisons = appendConstantComparisons(comparisons, first.children)
		case len(term) == 0 || parseOperand(term[:1]).Kind == OperandUnknown:
		case len(term) == 1:
			comparisons = append(comparisons, newNonzeroComparison(parseOperand(term)))
		case len(term) == 3 && term[1].isWord("=", "!=", "<>"):
			comparisons = append(comparisons, ConstantComparison{parseOperand(term[:1]), parseOperand(term[2:]), term[1].isWord("=")})
		}
	}
	return comparisons
}

func startsJoin(t tokens, index int) bool {
	return t[index].isWord(",", "join", "straight_join", "natural", "inner", "cross", "on", "using") ||
		t[index].isWord("left", "right", "full") && t.getAt(index+1).isWord("join", "outer")
}

// parseSources parses a FROM clause.
func (p *parser) parseSources(t tokens, current *scope) {
	p.parseSource(t.takeUntil(startsJoin), current)
	for hasOuterJoin := false; len(t) > 0 && !p.isInvalid; {
		switch keyword := t.takeToken(); {
		case keyword.isWord("on", "using"):
			predicate := t.takeUntil(startsJoin)
			// The condition of an outer join does not restrict the rows of its other side.
			if p.scanExpression(predicate); keyword.isWord("on") && !hasOuterJoin {
				current.predicates = append(current.predicates, predicate)
			}
		case keyword.isWord(",", "join", "straight_join"):
			p.parseSource(t.takeUntil(startsJoin), current)
		case keyword.isWord("left", "right", "full", "outer"):
			hasOuterJoin, current.hasOuterJoin = true, true
		default:
			p.isInvalid = !keyword.isWord("natural", "inner", "cross")
		}
	}
}

func (p *parser) parseSource(t tokens, current *scope) {
	var added source
	t.skipWords("lateral", "only")
	rest := t
	switch schema, name := rest.takeQualifiedName(); {
	case t.getAt(0).isParenthesized() && startsQuery(t[0].children):
		p.parseQuery(t.takeToken().children, false)
	case t.getAt(0).isParenthesized():
		if p.parseSources(t.takeToken().children, current); len(t) == 0 {
			return
		}
	case rest.getAt(0).isParenthesized(): // a function
		p.scanExpression(t[:len(t)-len(rest)+1])
		t = rest[1:]
		t.acceptWords("with", "ordinality")
	case schema == "" && (slices.Contains(p.commonTables, name) || p.isMySQL && name == "dual"):
		added.alias, t = name, rest
	default:
		added = source{name, p.addTable(&t, ActionRead)}
		t.skipWords("*")
	}
	if t.skipWords("as"); t.getAt(0).isName() && !startsTableOption(t) {
		added.alias = t.takeToken().text
	}
	if t.getAt(0).isParenthesized() { // it renames the columns
		added.table, t = nil, t[1:]
	}
	p.isInvalid = p.isInvalid || len(t) > 0 && (!startsTableOption(t) || t.hasWords("join")) || len(current.sources) >= maxTableCount
	current.sources, current.isFiltered = append(current.sources, added), current.isFiltered || t.hasWords("tablesample") || t.hasWords("partition")
}

func startsTableOption(t tokens) bool {
	first, second := t.getAt(0), t.getAt(1)
	return first.isWord("use", "force", "ignore") && second.isWord("index", "key") || first.isWord("tablesample") || first.isWord("partition") && second.isParenthesized()
}
