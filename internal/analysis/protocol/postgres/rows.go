package postgres

import (
	"slices"
	"strings"
)

func (s *statement) parseTable(p *parser) bool {
	s.schema, s.name = p.takeQualifiedName()
	return s.name != ""
}

func (s *statement) parseResultColumns(p *parser) {
	for hasColumn := true; hasColumn; hasColumn = p.acceptWords(",") {
		expression := p.takeExpression("from")
		column := "*"
		if !expression.acceptWords("*") {
			column = expression.takeName()
		}
		if !expression.isAtEnd() && !expression.acceptWords("as") {
			column = ""
		}
		s.resultColumns = append(s.resultColumns, column)
	}
}

func (s *statement) parseReturning(p *parser) bool {
	if p.acceptWords("returning") {
		s.parseResultColumns(p)
	}
	return p.isAtEnd()
}

// parseConditions accepts only WHERE with a conjunction of equalities.
func (s *statement) parseConditions(p *parser) bool {
	for hasCondition := p.acceptWords("where"); hasCondition; hasCondition = p.acceptWords("and") {
		expression := p.takeExpression("and", "returning", "for", "limit")
		condition := term{column: expression.takeName()}
		if expression.acceptWords("=") || expression.acceptWords("is") {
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
	if s.parseResultColumns(p); !p.acceptWords("from") || !s.parseTable(p) || !s.parseConditions(p) {
		return false
	}
	if p.acceptWords("limit") && p.takeToken().text == "0" {
		return false
	}
	s.locksRow = p.acceptWords("for", "update") || p.acceptWords("for", "no", "key", "update")
	return p.isAtEnd()
}

func parseAssignments(p *parser) (assignments []term, isValid bool) {
	for hasAssignment := p.acceptWords("set"); hasAssignment; hasAssignment = p.acceptWords(",") {
		assignment := term{column: p.takeName()}
		if assignment.column == "" || !p.acceptWords("=") {
			return nil, false
		}
		expression := p.takeExpression("where", "returning", "from")
		isExcluded := expression.peekToken() == excludedValue
		switch rest := *expression; {
		case rest.takeName() != assignment.column:
			assignment.operand = parseOperand(expression)
		case isExcluded && rest.isAtEnd():
			assignment.operand = excludedValue
		case rest.acceptWords("+"):
			assignment.deltaSign, assignment.operand = 1, parseOperand(&rest)
		case rest.acceptWords("-"):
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
	for hasName := p.acceptWords("("); hasName; hasName = p.acceptWords(",") {
		names = append(names, p.takeName())
	}
	if !p.acceptWords(")") || slices.Contains(names, "") {
		return nil
	}
	return names
}

func (s *statement) parseInsert(p *parser) bool {
	if !p.acceptWords("into") || !s.parseTable(p) {
		return false
	}
	columns := parseNames(p)
	for hasRow := len(columns) > 0 && p.acceptWords("values"); hasRow; hasRow = p.acceptWords(",") {
		var row []term
		for separator := "("; len(row) < len(columns) && p.acceptWords(separator); separator = "," {
			row = append(row, term{column: columns[len(row)], operand: parseOperand(p.takeExpression())})
		}
		if s.rows = append(s.rows, row); len(row) < len(columns) || !p.acceptWords(")") {
			return false
		}
	}
	if len(s.rows) == 0 {
		return false
	}
	s.keyColumns = columns[:1]
	return (!p.acceptWords("on", "conflict") || s.parseConflictClause(p)) && s.parseReturning(p)
}

// parseConflictClause makes unknown the columns whose value depends on whether the row existed.
func (s *statement) parseConflictClause(p *parser) bool {
	if target := parseNames(p); target != nil {
		s.keyColumns, s.hasConflictTarget = slices.Sorted(slices.Values(target)), true
	}
	if s.ignoresConflict = p.acceptWords("do", "nothing"); s.ignoresConflict || !p.acceptWords("do", "update") {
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
