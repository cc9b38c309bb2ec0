package syntax

import "slices"

// parseTarget parses the tables that follow UPDATE, DELETE FROM or MERGE INTO. It returns nil if there are several,
// which MySQL allows: any of them may then be changed.
func (p *parser) parseTarget(t tokens, current *scope, action Action) *Table {
	commonTables := p.commonTables
	if !p.isMySQL { // a target is never a common table expression
		p.commonTables = nil
	}
	p.parseSources(t, current)
	p.commonTables = commonTables
	if target := current.findTable(""); target != nil {
		target.Action = action
		return target
	}
	for _, element := range current.sources {
		if element.table != nil {
			element.table.Action = ActionModify
		}
	}
	p.isInvalid = p.isInvalid || !p.isMySQL
	return nil
}

// finishModification parses the clauses from WHERE on. target may be nil.
func (p *parser) finishModification(t tokens, current *scope, target *Table, isOutermost bool) {
	returning := p.parseClauses(t, current)
	if target == nil || !isOutermost {
		return
	}
	// The row count and RETURNING have each row of the target once, so other tables give no results.
	if target.IsCounted = true; returning != nil {
		p.parseResults(returning, current)
	}
	for index := range p.Results {
		if p.Results[index].Table != target {
			p.Results[index].Table = nil
		}
	}
}

func (p *parser) parseUpdate(t tokens, isOutermost bool) {
	t.skipWords("low_priority")
	current := &scope{isFiltered: p.isMySQL && t.acceptWords("ignore")}
	target := p.parseTarget(t.takeUntil(func(all tokens, index int) bool { return all[index].isWord("set") }), current, ActionUpdate)
	isIgnoring := current.isFiltered
	p.isInvalid = p.isInvalid || !t.acceptWords("set")
	assignments := p.parseAssignments(t.takeUntil(startsClause), current, "")
	if target != nil && isIgnoring { // it counts the rows that it skips
		target.Action = ActionModify
	} else if target != nil {
		target.Assignments = assignments
	}
	p.finishModification(t, current, target, isOutermost)
}

func (p *parser) parseDelete(t tokens, isOutermost bool) {
	current := &scope{}
	t.skipWords("low_priority", "quick")
	current.isFiltered = t.acceptWords("ignore")
	t.takeUntil(startsClause) // in MySQL, the targets among the tables that follow
	p.isInvalid = p.isInvalid || !t.acceptWords("from")
	sources := t.takeUntil(startsClause)
	targets := sources.takeUntil(func(all tokens, index int) bool { return all[index].isWord("using") && !all[:index].hasWords("join") })
	if sources.takeToken(); p.isMySQL && len(sources) > 0 {
		targets, sources = sources, nil
	}
	target := p.parseTarget(targets, current, ActionDelete)
	if len(sources) > 0 {
		p.parseSources(sources, current)
	}
	p.finishModification(t, current, target, isOutermost)
}

func (p *parser) parseMerge(t tokens, isOutermost bool) {
	current := &scope{}
	target := p.parseTarget(t.takeUntil(func(all tokens, index int) bool { return all[index].isWord("using") }), current, ActionModify)
	t.takeToken()
	p.parseSources(t.takeUntil(func(all tokens, index int) bool { return all[index].isWord("when") }), current)
	for _, part := range t.splitAt("insert", "set") {
		p.scanExpression(part)
	}
	if target != nil {
		target.IsCounted = isOutermost
	}
}

// parseAssignments takes what follows SET. insertedAlias qualifies the row that an INSERT proposed.
func (p *parser) parseAssignments(t tokens, current *scope, insertedAlias string) (assignments []Assignment) {
	p.scanExpression(t)
	isAssigned := map[string]bool{}
	for _, element := range t.splitAt(",") {
		left := element.takeUntil(func(all tokens, index int) bool { return all[index].isWord("=", ":=") })
		element.takeToken()
		column, added := parseColumn(left), []Assignment(nil)
		switch first := left.getAt(0); {
		case first.isParenthesized():
			for _, name := range left.takeNames() {
				added = append(added, Assignment{Column: name})
			}
		case column.name != "" && (p.isMySQL || column.qualifier == ""):
			added = append(added, p.parseAssignment(column.name, element, current, insertedAlias))
		case first.isName(): // an element of an array or a field of a composite value
			assignment := Assignment{Column: first.text, IsRelative: true, ReplacesParts: !readsColumn(element, first.text, current)}
			if len(left) == 2 && left[1].kind == tokenGroup {
				assignment.Parts = []Operand{parseOperand(left[1].children)}
			}
			added = append(added, assignment)
		}
		p.isInvalid = p.isInvalid || len(added) == 0 || len(element) == 0 || isAssigned[column.name] && p.isMySQL
		assignments, isAssigned[column.name] = append(assignments, added...), true
	}
	return assignments
}

func (p *parser) parseAssignment(name string, value tokens, current *scope, insertedAlias string) Assignment {
	assignment := Assignment{Column: name, IsRelative: readsColumn(value, name, current)}
	if len(value) == 2 && value[0].isWord("last_insert_id") && len(value[1].children) > 0 {
		assignment.SetsInsertID, value = true, value[1].children
	}
	for len(value) == 1 && value[0].isParenthesized() && !startsQuery(value[0].children) {
		value = value[0].children
	}
	parseValue := func(t tokens) Operand {
		if insertedAlias != "" && (parseColumn(t) == columnName{insertedAlias, name} ||
			len(t) == 2 && t[0].isWord("values", "value") && parseColumn(t[1].children).name == name) {
			return Operand{Kind: OperandInserted}
		}
		return parseOperand(t)
	}
	if assignment.IsRelative {
		assignment.Branches = p.parseBranches(trimCasts(value), name, current, parseValue)
		assignment.Parts, assignment.ReplacesParts = parseParts(trimCasts(value), name, current)
	}
	rest := value
	column := rest.takeColumn()
	if sign := rest.takeToken(); column.name == name && sign.isWord("+", "-") && len(current.sources) == 1 && current.findTable(column.qualifier) != nil {
		if assignment.DeltaSign, value = 1, rest; sign.isWord("-") {
			assignment.DeltaSign = -1
		}
	}
	assignment.Operand = parseValue(value)
	return assignment
}

// parseBranches returns the alternatives of value for the column name, up to the first whose condition is not decoded.
func (p *parser) parseBranches(value tokens, name string, current *scope, parseValue func(tokens) Operand) (branches []Branch) {
	addBranch := func(predicate, result tokens) (isDecoded bool) {
		branch := Branch{IsRelative: readsColumn(result, name, current)}
		comparisons, isExact := p.parsePredicate(predicate)
		for _, compared := range comparisons {
			table := current.findTable(compared.qualifier)
			isExact = isExact && table != nil && table.Action != ActionRead
			branch.Conditions = append(branch.Conditions, compared.Condition)
		}
		if isExact {
			branches = append(branches, branch)
		}
		return isExact
	}
	switch first, arguments := value.getAt(0), value.getAt(1).children.splitAt(","); {
	case len(value) == 1 && first.kind == tokenGroup && first.text == "case":
		cases := first.children.splitAt("else")
		clauses := cases[0]
		subject := clauses.takeUntil(func(all tokens, index int) bool { return all[index].isWord("when") })
		clauses.takeToken()
		for _, clause := range clauses.splitAt("when") {
			predicate := clause.takeUntil(func(all tokens, index int) bool { return all[index].isWord("then") })
			if clause.takeToken(); len(subject) > 0 {
				predicate = slices.Concat(subject, tokens{{kind: tokenSymbol, text: "="}}, predicate)
			}
			if !addBranch(predicate, clause) {
				return branches
			}
		}
		addBranch(nil, slices.Concat(cases[1:]...))
	case len(value) != 2:
	case first.isWord("if") && len(arguments) == 3:
		if addBranch(arguments[0], arguments[1]) {
			addBranch(nil, arguments[2])
		}
	case first.isWord("coalesce", "ifnull"):
		for _, argument := range arguments {
			operand := parseValue(argument)
			branches = append(branches, Branch{NonNull: &operand, IsRelative: readsColumn(argument, name, current)})
		}
	}
	return branches
}

// parseParts returns the paths that value sets in the document of the column name, and whether no new element depends on that document.
func parseParts(value tokens, name string, current *scope) (paths []Operand, areReplaced bool) {
	arguments := value.getAt(1).children.splitAt(",")
	if len(value) != 2 || !value[0].isWord("jsonb_set", "jsonb_set_lax", "json_set", "json_replace") || len(arguments) < 3 {
		return nil, false
	}
	paths, areReplaced = parseParts(trimCasts(arguments[0]), name, current)
	areReplaced = areReplaced || len(paths) == 0
	if value[0].isWord("jsonb_set", "jsonb_set_lax") { // further arguments are options
		arguments = arguments[:3]
	}
	for index := 1; index+1 < len(arguments); index += 2 {
		paths, areReplaced = append(paths, parseOperand(arguments[index])), areReplaced && !readsColumn(arguments[index+1], name, current)
	}
	return paths, areReplaced
}

// readsColumn reports whether expression uses the stored value of the column name of a table in current that the statement changes.
func readsColumn(expression tokens, name string, current *scope) bool {
	for len(expression) > 0 {
		first, rest := expression[0], expression
		switch column := rest.takeColumn(); {
		case first.isWord("values", "value") && expression.getAt(1).isParenthesized(): // the value that an INSERT proposed
			expression = expression[2:]
		case column.name != "":
			if table := current.findTable(column.qualifier); column.name == name && !rest.getAt(0).isParenthesized() &&
				(column.qualifier == "" || table != nil && table.Action != ActionRead) {
				return true
			}
			expression = rest
		case !startsQuery(first.children) && readsColumn(first.children, name, current):
			return true
		default:
			expression = expression[1:]
		}
	}
	return false
}

func endsInsertedRows(t tokens, index int) bool {
	return t[index].isWord("returning") || t[index].isWord("on") && t.getAt(index+1).isWord("conflict", "duplicate")
}

// parseInsert takes the tokens from INSERT or REPLACE on.
func (p *parser) parseInsert(t tokens, isOutermost bool) {
	conflict := ConflictFail
	if t.takeToken().isWord("replace") {
		conflict = ConflictReplace
	}
	if t.skipWords("low_priority", "high_priority"); t.acceptWords("ignore") {
		conflict = ConflictIgnore
	}
	t.skipWords("into")
	target := p.addTable(&t, ActionInsert)
	target.Conflict = conflict
	current := &scope{sources: []source{{target.Name, target}}}
	if t.acceptWords("as") {
		current.sources[0].alias = t.takeToken().text
	}
	if first := t.getAt(0); first.isParenthesized() && !startsQuery(first.children) {
		target.Columns = t.takeNames()
	}
	ignoresValues := t.acceptWords("overriding", "user", "value")
	t.acceptWords("overriding", "system", "value")
	insertedAlias := p.parseInsertedRows(t.takeUntil(endsInsertedRows), target)
	if ignoresValues {
		target.Rows = nil
	}
	if t.acceptWords("on") {
		p.parseConflictClause(&t, target, current, insertedAlias)
	}
	p.finishModification(t, current, target, isOutermost)
}

// parseInsertedRows returns the qualifier of the proposed row.
func (p *parser) parseInsertedRows(t tokens, target *Table) (insertedAlias string) {
	insertedAlias = "excluded"
	if p.isMySQL && t.getAt(0).isWord("values", "value", "set") && len(trimAlias(t)) < len(t) {
		insertedAlias, t = t.getLast().text, trimAlias(t)
	}
	switch {
	case t.acceptWords("default", "values"):
		target.Rows = [][]Operand{nil}
	case t.acceptWords("set"):
		target.Rows = [][]Operand{nil}
		for _, assignment := range p.parseAssignments(t, &scope{}, "") {
			target.Columns, target.Rows[0] = append(target.Columns, assignment.Column), append(target.Rows[0], assignment.Operand)
		}
	case t.getAt(0).isWord("values", "value") && !slices.ContainsFunc(t[1:], func(next token) bool { return !next.isParenthesized() && !next.isWord(",") }):
		p.scanExpression(t[1:])
		for _, row := range t[1:].splitAt(",") {
			target.Rows = append(target.Rows, parseOperands(row.getAt(0).children))
		}
	default:
		p.parseQuery(t, false)
	}
	return insertedAlias
}

// parseConflictClause takes the tokens after ON.
func (p *parser) parseConflictClause(t *tokens, target *Table, current *scope, insertedAlias string) {
	if t.acceptWords("conflict") {
		arbiter := t.takeUntil(func(all tokens, index int) bool { return all[index].isWord("do") })
		if len(arbiter) == 1 { // not a partial index or a named constraint
			target.ConflictColumns = arbiter.takeNames()
		}
		if t.acceptWords("do", "nothing") {
			target.Conflict = ConflictIgnore
			return
		}
	}
	p.isInvalid = p.isInvalid || !t.acceptWords("do", "update", "set") && !t.acceptWords("duplicate", "key", "update")
	target.Conflict, target.Assignments = ConflictUpdate, p.parseAssignments(t.takeUntil(startsClause), current, insertedAlias)
}
