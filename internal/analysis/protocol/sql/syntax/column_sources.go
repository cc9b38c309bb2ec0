package syntax

import (
	"slices"
	"strings"
)

// relation is the result of a query, or an item of FROM. Its labels and keys are in lower case.
type relation struct {
	columns [][]string // the names in the expression of each column
	labels  []string   // the name under which each column is selected, or ""
	// wildcardNames has the names of the columns that a wildcard stands for, by their label.
	wildcardNames map[string][]string
	isTable       bool // neither a query nor a list of aliases renames its columns
}

// nameScope has the items of one FROM clause.
type nameScope struct {
	outer *nameScope
	items map[string][]relation // by their alias in lower case
	// conditionWords has the words of the conditions in lower case, except for the qualified columns of tables. It is nil for RETURNING.
	conditionWords map[string]bool
}

func mergeNames(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func (n *nameNode) isIdentifier() bool { return n.kind == tokenWord || n.kind == tokenName }

// hasRows reports whether node is a subquery or VALUES in parentheses.
func (n *nameNode) hasRows() bool { return n.isSubquery() || findKeyword(n.children, "VALUES") == 0 }

func isWildcard(names []string) bool { return len(names) > 0 && names[len(names)-1] == "*" }

// listNames returns the names in the expressions of the columns with label.
func (r *relation) listNames(label string) []string {
	names := r.wildcardNames[label]
	for index := range r.labels {
		if r.labels[index] == label {
			names = slices.Concat(names, r.columns[index])
		}
	}
	return names
}

// addWildcard adds the columns of items to wildcardNames.
func (r *relation) addWildcard(items ...relation) {
	if r.wildcardNames == nil {
		r.wildcardNames = map[string][]string{}
	}
	for _, item := range items {
		for label, names := range item.wildcardNames {
			r.wildcardNames[label] = mergeNames(r.wildcardNames[label], names)
		}
		for index, label := range item.labels {
			if label != "" {
				r.wildcardNames[label] = mergeNames(r.wildcardNames[label], item.columns[index])
			}
		}
	}
}

// addOperand merges the next operand of a UNION, or the next row of VALUES.
func (r *relation) addOperand(operand relation) {
	if r.columns == nil {
		*r = operand
	} else if len(r.columns) == len(operand.columns) {
		for index := range r.columns {
			r.columns[index] = append(r.columns[index], operand.columns[index]...)
		}
	}
}

// renameColumns returns a copy of source whose first columns have the aliases of list, which may be nil.
func renameColumns(source relation, list []nameNode) relation {
	aliases := slices.DeleteFunc(slices.Clone(list), func(node nameNode) bool { return node.keyword == "," })
	renamed := relation{columns: ExpandWildcard(slices.Clone(source.columns), len(aliases)), wildcardNames: source.wildcardNames, isTable: source.isTable && list == nil}
	renamed.labels = make([]string, len(renamed.columns))
	copy(renamed.labels, source.labels)
	for index, names := range renamed.columns {
		endsInWildcard := isWildcard(names)
		if index < len(aliases) {
			renamed.labels[index], names = strings.ToLower(aliases[index].text), append(slices.Clip(names), aliases[index].text)
		}
		if renamed.columns[index] = mergeNames(names, nil); endsInWildcard { // ExpandWildcard expects it last
			renamed.columns[index] = append(renamed.columns[index], "*")
		}
	}
	return renamed
}

// listItems returns the items that qualifier names, or all if it is "".
func (s *nameScope) listItems(qualifier string) (items []relation) {
	if qualifier != "" {
		if s.items[qualifier] == nil && s.outer != nil {
			return s.outer.listItems(qualifier)
		}
		return s.items[qualifier]
	}
	for _, named := range s.items {
		items = append(items, named...)
	}
	return items
}

func (s *nameScope) isTable(qualifier string) bool {
	return qualifier != "" && len(s.items[qualifier]) == 1 && s.items[qualifier][0].isTable
}

// getQualifier returns the name of the table in lower case if nodes end in "table.", and otherwise "".
func getQualifier(nodes []nameNode) string {
	if last := len(nodes) - 1; last > 0 && nodes[last].keyword == "." && nodes[last-1].isIdentifier() {
		return strings.ToLower(nodes[last-1].text)
	}
	return ""
}

// resolveColumn returns the names in the expressions that the column with label may stand for. qualifier may be "".
func (l *nameLister) resolveColumn(qualifier, label string) (names []string) {
	if words := l.scope.conditionWords; l.scope.isTable(qualifier) && words != nil && !words[label] && !words["natural"] {
		return nil // no join equates it with a column of a subquery
	}
	for scope := l.scope; scope != nil && names == nil; scope = scope.outer {
		for _, item := range scope.listItems(qualifier) {
			names = append(names, item.listNames(label)...)
		}
	}
	return mergeNames(names, l.aliases[label])
}

// addConditionWords takes the nodes that follow a select list. Unless isCondition, it omits the subqueries that precede WHERE.
func (s *nameScope) addConditionWords(nodes []nameNode, isCondition bool) {
	for index, node := range nodes {
		isCondition = isCondition || node.keyword == "WHERE"
		if node.isIdentifier() && !s.isTable(getQualifier(nodes[:index])) {
			s.conditionWords[strings.ToLower(node.text)] = true
		} else if isCondition || !node.isSubquery() {
			s.addConditionWords(node.children, isCondition)
		}
	}
}

// readSources reads the queries of WITH and the items of FROM. It returns the item at firstIndex. isInFrom is the state at the first node.
func (l *nameLister) readSources(nodes []nameNode, firstIndex int, isInFrom bool) (first relation) {
	previous := ","
	for index, node := range nodes {
		source := l.readSubquery(&node, previous == "LATERAL")
		if name, list := findQueryName(nodes[:index]); name != "" && source.columns != nil {
			l.queries[name] = renameColumns(source, list)
		}
		switch {
		case node.keyword == "FROM" && previous != "DISTINCT", node.keyword == "USING":
			isInFrom = true
		case slices.Contains([]string{"GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "FOR", "EXCEPT", "INTERSECT", "SET", ";"}, node.keyword):
			isInFrom = false
		case node.keyword == "LATERAL", node.keyword == "ONLY":
		case isInFrom && slices.Contains([]string{"FROM", ",", "JOIN", "STRAIGHT_JOIN", "USING", "LATERAL", "ONLY"}, previous):
			source = l.addItem(source, nodes[index:])
		}
		if previous = node.keyword; index == firstIndex {
			first = source
		}
	}
	return first
}

// readSubquery returns no columns unless node.hasRows. It also adds the aliases of the subquery.
func (l *nameLister) readSubquery(node *nameNode, isLateral bool) (result relation) {
	if scope := l.scope; !isLateral {
		l.scope = scope.outer
		defer func() { l.scope = scope }()
	}
	if node.isSubquery() {
		return l.listQueryColumns(node.children)
	} else if node.hasRows() {
		for _, row := range node.children {
			result.addOperand(l.listSelectColumns(nil, row.children))
		}
	}
	return result
}

// addItem adds the item of FROM at the start of nodes to the scope, and returns it. source has its columns if it is a subquery.
func (l *nameLister) addItem(source relation, nodes []nameNode) relation {
	isQualified := false
	for len(nodes) > 2 && nodes[1].keyword == "." {
		nodes, isQualified = nodes[2:], true
	}
	start, rest := nodes[0], nodes[1:]
	alias, isCall := strings.ToLower(start.text), start.isIdentifier() && findKeyword(rest[:min(1, len(rest))], "(") == 0
	switch {
	case start.hasRows():
	case findKeyword(start.children, "JOIN") >= 0:
		l.readSources(start.children, -1, true)
		source.addWildcard(l.scope.listItems("")...)
	case isCall:
		rest = rest[1:]
	case !isQualified:
		source = l.queries[alias]
		fallthrough
	default:
		source.isTable = start.isIdentifier() && !l.isQueryName[alias]
	}
	if len(rest) > 0 && rest[0].keyword == "AS" {
		rest = rest[1:]
	}
	var list []nameNode
	if len(rest) > 0 && rest[0].isIdentifier() && findKeyword(rest[:1], "ON", "USING", "JOIN", "STRAIGHT_JOIN", "LEFT", "RIGHT", "FULL", "INNER", "CROSS",
		"NATURAL", "GROUP", "HAVING", "ORDER", "LIMIT", "EXCEPT", "INTERSECT", "RETURNING", "FOR", "WINDOW", "OFFSET", "FETCH", "INTO", "LOCK") < 0 {
		if alias = strings.ToLower(rest[0].text); len(rest) > 1 && rest[1].keyword == "(" {
			list = rest[1].children
		}
	}
	if isCall && len(list) == 1 && !nodes[1].hasRows() { // reading a subquery twice takes exponential time
		source.columns = [][]string{l.appendNames(nil, nodes[:2], false)}
	}
	source = renameColumns(source, list)
	l.scope.items[alias] = append(l.scope.items[alias], source)
	return source
}
