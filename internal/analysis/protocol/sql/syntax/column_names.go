package syntax

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// nameNode is a token, or a group: the children between parentheses or brackets, or between CASE and END.
type nameNode struct {
	kind tokenKind
	text string
	// keyword is the text of a word or a symbol in upper case. That of a group is "(", "[" or "CASE".
	keyword  string
	children []nameNode
}

// nameLister holds the state of ListColumnNames. Unlike the parser, it accepts any text.
type nameLister struct {
	source         lexer
	getParameter   func(index int) string
	parameterCount int
	// aliases has the names in the expressions of the subqueries, by their alias in lower case.
	aliases map[string][]string
	// queries has the columns of the queries of WITH, by their name in lower case.
	queries map[string]relation
	// isQueryName has the keys of queries, including those that are not read yet.
	isQueryName map[string]bool
	scope       *nameScope
}

// ListColumnNames takes a list of columns or a query. For each column it returns the columns and the keys of documents that
// may supply its value, which excludes conditions and sort orders. getParameter, which may be nil, returns a bound key.
func ListColumnNames(text string, dialect Dialect, getParameter func(index int) string) [][]string {
	columns, _ := ListColumnAndWildcardNames(text, dialect, getParameter)
	return columns
}

// ListColumnAndWildcardNames is ListColumnNames. It also returns the names for the columns that a wildcard takes from
// a subquery, by the name of the result column in lower case.
func ListColumnAndWildcardNames(text string, dialect Dialect, getParameter func(index int) string) (columns [][]string, wildcardNames map[string][]string) {
	lister := nameLister{source: lexer{text: text, Dialect: dialect}, getParameter: getParameter,
		aliases: map[string][]string{}, queries: map[string]relation{}, isQueryName: map[string]bool{}}
	nodes := lister.readNodes("", 0)
	if len(nodes) == 0 || nodes[0].keyword == "EXPLAIN" {
		return [][]string{nil}, nil
	}
	result := lister.listQueryColumns(nodes)
	return result.columns, result.wildcardNames
}

// isAtColumnEnd reports whether the next token ends a column of a select list, and so cannot follow the keyword CASE.
func (l *nameLister) isAtColumnEnd() bool {
	for source := l.source; source.text != ""; {
		if kind, text := source.cutToken(); kind != tokenNone {
			return (kind == tokenWord || kind == tokenSymbol) && slices.Contains([]string{",", ")", ";", "FROM", "INTO", "WHERE", "GROUP", "HAVING",
				"ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT", "FETCH", "FOR"}, strings.ToUpper(text))
		}
	}
	return true
}

// readNodes reads up to the end of the group that opener has begun.
func (l *nameLister) readNodes(opener string, depth int) (nodes []nameNode) {
	const maxGroupDepth = 100
	for previous := ""; l.source.text != ""; {
		var node nameNode
		switch node.kind, node.text = l.source.cutToken(); {
		case node.kind == tokenNone:
			continue
		case node.kind == tokenSymbol, node.kind == tokenWord && previous != "." && previous != "AS":
			if node.keyword = strings.ToUpper(node.text); node.keyword == "CASE" && l.isAtColumnEnd() { // an alias
				node.keyword = ""
			}
		case node.kind == tokenParameter && l.getParameter != nil:
			l.parameterCount++
			number, err := strconv.Atoi(strings.TrimPrefix(node.text, "$"))
			if err != nil {
				number = l.parameterCount
			}
			if number > 0 {
				node.kind, node.text = tokenString, l.getParameter(number-1)
			}
		}
		switch previous = node.keyword; {
		case opener != "" && (previous == ")" || previous == "]"), opener == "CASE" && previous == "END":
			return nodes
		case depth < maxGroupDepth && (previous == "(" || previous == "[" || previous == "CASE"):
			node.kind, node.children = tokenGroup, l.readNodes(previous, depth+1)
			if name, _ := findQueryName(nodes); name != "" {
				l.isQueryName[name] = true
			}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func findKeyword(nodes []nameNode, keywords ...string) int {
	return slices.IndexFunc(nodes, func(node nameNode) bool { return slices.Contains(keywords, node.keyword) })
}

// isSubquery reports whether node is a query in parentheses.
func (n *nameNode) isSubquery() bool {
	return findKeyword(n.children, "SELECT", "RETURNING") >= 0 || len(n.children) > 1 && n.children[0].keyword == "WITH" || len(n.children) > 0 && n.children[0].isSubquery() &&
		(len(n.children) == 1 || findKeyword(n.children, "UNION", "EXCEPT", "INTERSECT", "LIMIT", "OFFSET", "FETCH", "ORDER") >= 0)
}

// listQueryColumns merges the columns of all operands of a UNION.
func (l *nameLister) listQueryColumns(nodes []nameNode) (result relation) {
	if start := findKeyword(nodes, "RETURNING"); start >= 0 {
		return l.listSelectColumns(nodes[:start+1], nodes[start+1:])
	}
	for len(nodes) > 0 {
		var operandColumns relation
		operand := nodes
		nodes = nil
		if end := findKeyword(operand, "UNION"); end >= 0 {
			operand, nodes = operand[:end], operand[end+1:]
		}
		if start := findKeyword(operand, "SELECT"); start >= 0 {
			operandColumns = l.listSelectColumns(operand[:start], operand[start+1:])
		} else if start = findMainQuery(operand); start >= 0 {
			l.listSelectColumns(operand[:start], nil) // this adds the queries of WITH
			operandColumns = l.listQueryColumns(operand[start].children)
		} else if start = findKeyword(operand, "("); start >= 0 && (start == 0 || operand[start].isSubquery()) {
			operandColumns = l.listQueryColumns(operand[start].children)
		} else {
			operandColumns = l.listSelectColumns(nil, operand)
		}
		result.addOperand(operandColumns)
	}
	return result
}

// listSelectColumns takes the nodes that precede and follow SELECT or RETURNING. The keyword RETURNING is part of prefix.
func (l *nameLister) listSelectColumns(prefix, nodes []nameNode) (result relation) {
	if len(nodes) > 2 && nodes[0].keyword == "DISTINCT" && nodes[1].keyword == "ON" {
		nodes = nodes[3:]
	} else if len(nodes) > 1 && findKeyword(nodes[:1], "DISTINCT", "ALL") == 0 {
		nodes = nodes[1:]
	}
	end := 0
	for end < len(nodes) && (findKeyword(nodes[end:end+1], "FROM", "WHERE", "ORDER", "LIMIT", "EXCEPT", "INTERSECT", "INTO", ";") < 0 ||
		end > 0 && nodes[end-1].keyword == "DISTINCT") {
		end++
	}
	clauses := slices.Concat(prefix, nodes[end:])
	if condition := findKeyword(clauses, "WHERE"); condition >= 0 {
		clauses = clauses[:condition]
	}
	l.scope = &nameScope{outer: l.scope, items: map[string][]relation{}}
	defer func() { l.scope = l.scope.outer }()
	source := l.readSources(clauses, len(prefix)+1, false)
	if findKeyword(prefix, "RETURNING") < 0 { // a modification may have copied a column of a subquery to its table
		l.scope.conditionWords = map[string]bool{}
		l.scope.addConditionWords(nodes[end:], false)
	}
	if (end == 1 || end == 3 && nodes[1].keyword == ".") && nodes[end-1].keyword == "*" {
		items := l.scope.listItems(getQualifier(nodes[:end-1]))
		if len(items) == 1 && (items[0].columns != nil || items[0].isTable) {
			source = items[0]
		}
		if source.columns != nil {
			result = renameColumns(source, nil)
			if len(items) > 1 || slices.ContainsFunc(source.columns, isWildcard) {
				result.wildcardNames = nil
				result.addWildcard(items...)
			}
			return result
		}
	}
	aliases := map[string][]string{}
	for nodes = nodes[:end]; len(nodes) > 0; {
		expression := nodes
		if comma := findKeyword(nodes, ","); comma >= 0 {
			expression = nodes[:comma]
		}
		nodes = nodes[min(len(expression)+1, len(nodes)):]
		names, label := l.appendNames(nil, expression, false), ""
		if last := len(expression) - 1; last >= 0 && expression[last].keyword == "*" {
			names = append(names, "*")
			result.addWildcard(l.scope.listItems(getQualifier(expression[:last]))...)
		} else if last >= 0 && expression[last].isIdentifier() {
			if label = strings.ToLower(expression[last].text); last > 0 && expression[last-1].keyword != "." {
				aliases[label] = mergeNames(names, nil)
			}
		}
		result.columns, result.labels = append(result.columns, names), append(result.labels, label)
	}
	maps.Copy(l.aliases, aliases) // a select list cannot use its own aliases
	return result
}

// findMainQuery returns the index of the query in parentheses that follows the queries of WITH, or -1.
func findMainQuery(nodes []nameNode) int {
	for index := 1; index < len(nodes) && nodes[0].keyword == "WITH"; index++ {
		if nodes[index-1].keyword == "(" && nodes[index].isSubquery() {
			return index
		}
	}
	return -1
}

// findQueryName returns the name in lower case and the list if nodes end in "name [(list)] AS [[NOT] MATERIALIZED]", and otherwise "".
func findQueryName(nodes []nameNode) (name string, list []nameNode) {
	for _, modifier := range []string{"MATERIALIZED", "NOT"} {
		if last := len(nodes) - 1; last >= 0 && strings.EqualFold(nodes[last].text, modifier) { // a word after AS has no keyword
			nodes = nodes[:last]
		}
	}
	if last := len(nodes) - 1; last > 0 && nodes[last].keyword == "AS" {
		if last > 1 && nodes[last-1].keyword == "(" {
			return strings.ToLower(nodes[last-2].text), nodes[last-1].children
		}
		return strings.ToLower(nodes[last-1].text), nil
	}
	return "", nil
}

// appendNames appends the names of an expression. If hasKeys, each of its strings is a key or a path.
func (l *nameLister) appendNames(names []string, nodes []nameNode, hasKeys bool) []string {
	previous, expectsKey := "", false
	for index, node := range nodes {
		switch {
		case node.keyword == "ORDER" && index > 0: // in WITHIN GROUP it comes first, and names the value
			return names
		case node.kind == tokenGroup:
			names, expectsKey = l.appendGroupNames(names, previous, &node, hasKeys || expectsKey), false
		case node.kind == tokenString && (hasKeys || expectsKey):
			names, expectsKey = append(names, strings.TrimRight(strings.TrimSuffix(node.text, "/text()"), `}]" `)), false
		case node.kind == tokenSymbol:
			expectsKey = (previous == "-" || previous == "#") && node.text[0] == '>'
		case index+1 < len(nodes) && nodes[index+1].keyword == ".": // the name of a table
		case node.kind == tokenWord, node.kind == tokenName, node.kind == tokenVariable:
			names = append(append(names, node.text), l.resolveColumn(getQualifier(nodes[:index]), strings.ToLower(node.text))...)
		}
		if previous = node.keyword; node.kind == tokenWord { // also after the name of a schema
			previous = strings.ToUpper(node.text)
		}
	}
	return names
}

// appendGroupNames takes a group and the word that precedes it, in upper case.
func (l *nameLister) appendGroupNames(names []string, function string, group *nameNode, hasKeys bool) []string {
	nodes := group.children
	switch {
	case group.keyword == "CASE":
		for start := findKeyword(nodes, "THEN"); start >= 0; start = findKeyword(nodes, "THEN") {
			nodes = nodes[start+1:]
			end := findKeyword(nodes, "WHEN")
			if end < 0 {
				end = len(nodes)
			}
			names, nodes = l.appendNames(names, nodes[:end], hasKeys), nodes[end:]
		}
		return names
	case slices.Contains([]string{"OVER", "FILTER", "EXISTS", "COUNT", "PG_TYPEOF", "JSON_TYPE", "JSON_TYPEOF", "JSONB_TYPEOF"}, function):
		return names
	case group.isSubquery():
		return append(names, slices.DeleteFunc(slices.Concat(l.listQueryColumns(nodes).columns...), func(name string) bool { return name == "*" })...)
	case function == "IF":
		nodes = nodes[findKeyword(nodes, ",")+1:]
	}
	extractsMember := slices.ContainsFunc([]string{"_EXTRACT", "EXTRACTVALUE", "_PATH", "XPATH", "JSON_VALUE", "JSON_QUERY", "_OBJECT_FIELD", "FETCHVAL"},
		func(part string) bool { return strings.Contains(function, part) })
	return l.appendNames(names, nodes, hasKeys || extractsMember || group.keyword == "[")
}

// ExpandWildcard returns a result of ListColumnNames with width columns, if it has fewer and one of them is "*".
func ExpandWildcard(columns [][]string, width int) [][]string {
	if len(columns) >= width {
		return columns
	}
	index := slices.IndexFunc(columns, isWildcard)
	if index < 0 {
		return columns
	}
	return slices.Insert(columns, index, make([][]string, width-len(columns))...)
}
