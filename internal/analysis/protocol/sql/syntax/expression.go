package syntax

import "slices"

// scanExpression adds the subqueries and function calls of any sequence of expressions.
func (p *parser) scanExpression(t tokens) {
	for index, next := range t {
		switch {
		case next.isWord("select"): // the clauses were cut in the wrong positions
			p.isInvalid = true
		case next.isWord("next") && t.getAt(index+1).isWord("value") && t.getAt(index+2).isWord("for"):
			p.addSequenceCall(t[index+3:])
		case next.kind != tokenGroup:
		case startsQuery(next.children) && (!p.isMySQL || !next.children[0].isWord("values")):
			p.parseQuery(next.children, false)
		default:
			p.scanExpression(next.children)
		}
		if name := t.getAt(index - 1); next.isParenthesized() && name.isName() && !t.getAt(index-2).isWord("::", "as") {
			p.addCall(t[:index], next.children)
		}
	}
}

// addCall takes the tokens that end with the name of the function.
func (p *parser) addCall(prefix, arguments tokens) {
	name := prefix.getLast().text
	p.RequestAction |= classifyFunction(name)
	switch isQualified := prefix.getAt(len(prefix) - 2).isWord("."); {
	case isQualified && prefix.getAt(len(prefix)-3).text != "pg_catalog":
		p.CallsUnknownFunction = true
	case p.isMySQL && (name == "nextval" || name == "setval"):
		p.addSequenceCall(arguments)
	case isStatefulFunction(name):
		call := Call{Name: name, ResultIndex: -1}
		for _, argument := range arguments.splitAt(",") {
			call.Arguments = append(call.Arguments, parseArgument(argument))
		}
		p.Calls = append(p.Calls, call)
	case !isPureFunction(name):
		p.CallsUnknownFunction = true
	}
}

// addSequenceCall handles MariaDB's sequence functions, whose first argument is a name. Only NEXTVAL has no other.
func (p *parser) addSequenceCall(arguments tokens) {
	_, name := arguments.takeQualifiedName()
	call := Call{Name: "nextval", Arguments: []Operand{{Kind: OperandWord, Text: name}}, ResultIndex: -1}
	if arguments.getAt(0).isWord(",") {
		call.Name = "setval"
	}
	p.Calls = append(p.Calls, call)
}

func parseArgument(t tokens) Operand {
	if len(t) == 2 && t[0].isWord("hashtext") {
		operand := parseOperand(t[1].children)
		operand.Function = t[0].text
		return operand
	}
	return parseOperand(t)
}

// trimCasts removes parentheses, and casts to a type without modifiers.
func trimCasts(t tokens) tokens {
	for {
		last := t.getLast()
		switch size := len(t); {
		case size == 1 && last.isParenthesized():
			t = last.children
		case size > 2 && t[size-2].isWord("::") && last.isName():
			t = t[:size-2]
		case size > 3 && t[size-3].isWord("::") && last.kind == tokenGroup && last.text == "[":
			t = t[:size-3]
		case size == 2 && t[0].isWord("cast") && last.children.getAt(len(last.children)-2).isWord("as"):
			t = last.children[:len(last.children)-2]
		default:
			return t
		}
	}
}

// parseOperand returns OperandUnknown unless the tokens are exactly one constant or parameter.
func parseOperand(t tokens) Operand {
	t = trimCasts(t)
	isNegative := t.acceptWords("-")
	switch only := t.getAt(0); {
	case len(t) != 1:
	case only.kind == tokenString:
		return Operand{Kind: OperandLiteral, Index: only.index, IsNegative: isNegative}
	case isNegative:
	case only.kind == tokenParameter:
		return Operand{Kind: OperandParameter, Index: only.index}
	case only.isWord("null"):
		return Operand{Kind: OperandNull}
	case only.isWord("default"):
		return Operand{Kind: OperandDefault}
	case only.isWord("true"):
		return Operand{Kind: OperandNumber, Text: "1"}
	case only.isWord("false"):
		return Operand{Kind: OperandNumber, Text: "0"}
	}
	return Operand{}
}

func parseOperands(t tokens) (operands []Operand) {
	for _, element := range t.splitAt(",") {
		operands = append(operands, parseOperand(element))
	}
	return operands
}

// columnName is a reference to a column. Its name is empty if the tokens were anything else.
type columnName struct{ qualifier, name string }

func (t *tokens) takeColumn() (column columnName) {
	if t.getAt(0).isWord("null", "true", "false", "default", "not", "binary", "user", "current_user", "session_user", "current_role", "current_schema",
		"current_catalog", "current_date", "current_time", "current_timestamp", "localtime", "localtimestamp", "utc_timestamp", "utc_date", "utc_time") {
		return column
	}
	column.qualifier, column.name = t.takeQualifiedName()
	return column
}

// parseColumn accepts only tokens that are exactly a column.
func parseColumn(t tokens) columnName {
	if column := t.takeColumn(); len(t) == 0 {
		return column
	}
	return columnName{}
}

// comparison is a Condition whose table is not yet resolved.
type comparison struct {
	qualifier string
	Condition
}

func newComparison(column columnName, operator Operator, operands ...Operand) []comparison {
	if column.name == "" || slices.ContainsFunc(operands, func(operand Operand) bool { return operand.Kind == OperandUnknown }) {
		return nil
	}
	return []comparison{{column.qualifier, Condition{column.name, operator, operands}}}
}

// parsePredicate returns comparisons that the predicate implies. isExact means that they also imply it.
func (p *parser) parsePredicate(t tokens) (comparisons []comparison, isExact bool) {
	if p.isMySQL && (t.hasWords("||") || t.hasWords("xor") || t.hasWords(":=")) {
		return nil, false
	}
	if alternatives := t.splitAt("or"); len(alternatives) > 1 {
		return p.parseAlternatives(alternatives)
	}
	for isExact = true; len(t) > 0; t.takeToken() {
		rangeCount := 0
		term := t.takeUntil(func(all tokens, index int) bool {
			if all[index].isWord("between") {
				rangeCount++
			} else if all[index].isWord("and") {
				rangeCount--
			}
			return rangeCount < 0
		})
		found, isTermExact := p.parseTerm(term)
		comparisons, isExact = append(comparisons, found...), isExact && isTermExact
	}
	return comparisons, isExact
}

// parseAlternatives keeps the columns that every alternative compares with a list of values.
func (p *parser) parseAlternatives(alternatives []tokens) (common []comparison, isExact bool) {
	common, isExact = p.parsePredicate(alternatives[0])
	isExact = isExact && len(common) == 1
	for _, alternative := range alternatives[1:] {
		others, isOtherExact := p.parsePredicate(alternative)
		var kept []comparison
		for _, current := range common {
			index := slices.IndexFunc(others, func(other comparison) bool {
				return other.qualifier == current.qualifier && other.Column == current.Column && other.Operator == OperatorIn
			})
			if index >= 0 && current.Operator == OperatorIn {
				current.Operands = append(current.Operands, others[index].Operands...)
				kept = append(kept, current)
			}
		}
		common, isExact = kept, isExact && isOtherExact && len(others) == 1 && len(kept) == 1
	}
	return common, isExact
}

func (p *parser) parseTerm(t tokens) (comparisons []comparison, isExact bool) {
	switch first := t.getAt(0); {
	case len(t) == 1 && first.isParenthesized() && len(first.children) > 0 && !startsQuery(first.children):
		return p.parsePredicate(first.children)
	case len(t) == 3 && first.isParenthesized() && t[1].isWord("in", "=") && first.children.hasWords(","):
		return parseRowComparison(t), false
	case first.kind == tokenString || first.kind == tokenParameter:
		if len(t) > 2 && t[1].isWord("=") {
			comparisons = newComparison(parseColumn(t[2:]), OperatorIn, parseOperand(t[:1]))
		}
	default:
		comparisons = parseComparison(t)
	}
	return comparisons, len(comparisons) > 0 && comparisons[0].Operator < OperatorMinimum
}

// parseComparison takes a term that starts with a column.
func parseComparison(t tokens) []comparison {
	column := t.takeColumn()
	switch operator := t.takeToken(); {
	case operator.isWord("=") && len(t) == 2 && t[0].isWord("any"):
		if array := trimCasts(t[1].children); len(array) == 2 && array[0].isWord("array") {
			return newComparison(column, OperatorIn, parseOperands(array[1].children)...)
		}
		return newComparison(column, OperatorAny, parseOperand(t[1:]))
	case operator.isWord("="):
		return newComparison(column, OperatorIn, parseOperand(t))
	case operator.isWord("in") && len(t) == 1:
		return newComparison(column, OperatorIn, parseOperands(t[0].children)...)
	case operator.isWord("is") && len(t) == 1 && t[0].isWord("null"):
		return newComparison(column, OperatorIsNull)
	case operator.isWord(">", ">="):
		return newComparison(column, OperatorMinimum, parseOperand(t))
	case operator.isWord("<", "<="):
		return newComparison(column, OperatorMaximum, parseOperand(t))
	case operator.isWord("between"):
		if bounds := t.splitAt("and"); len(bounds) == 2 {
			minimum, maximum := newComparison(column, OperatorMinimum, parseOperand(bounds[0])), newComparison(column, OperatorMaximum, parseOperand(bounds[1]))
			if minimum != nil && maximum != nil {
				return append(minimum, maximum...)
			}
		}
	}
	return nil
}

// parseRowComparison turns `(a, b) IN ((1, 2), (3, 4))` into a list for each column.
func parseRowComparison(t tokens) (comparisons []comparison) {
	columns, rows := t[0].children.splitAt(","), []tokens{t[2:]}
	if t[1].isWord("in") {
		rows = t[2].children.splitAt(",")
	}
	lists := make([][]Operand, len(columns))
	for _, row := range rows {
		operands := parseOperands(row.getAt(0).children)
		if len(row) != 1 || len(operands) != len(columns) || startsQuery(row[0].children) {
			return nil
		}
		for index, operand := range operands {
			lists[index] = append(lists[index], operand)
		}
	}
	for index, column := range columns {
		comparisons = append(comparisons, newComparison(parseColumn(column), OperatorIn, lists[index]...)...)
	}
	return comparisons
}
