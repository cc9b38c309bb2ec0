package syntax

import (
	"slices"
	"strconv"
	"strings"
)

// parameterMarker precedes the index of a parameter in the text of its node. No statement has that byte.
const parameterMarker = "\x00"

// parameterVisitor receives the name of a column and the index of a parameter.
type parameterVisitor func(column string, parameterIndex int)

// VisitParameterColumns passes visit the parameters that a statement assigns to a column, compares with one or inserts into one.
// Unlike the parser, it follows them through functions, OR and INSERT ... SELECT.
func VisitParameterColumns(text string, dialect Dialect, visit func(column string, parameterIndex int)) {
	lister := nameLister{source: lexer{text: text, Dialect: dialect}, isQueryName: map[string]bool{},
		getParameter: func(index int) string { return parameterMarker + strconv.Itoa(index) }}
	parameterVisitor(visit).visitNodes(removeCasts(lister.readNodes("", 0)))
}

// removeCasts removes each "::TYPE" in place.
func removeCasts(nodes []nameNode) []nameNode {
	kept := nodes[:0]
	for index := 0; index < len(nodes); index++ {
		if nodes[index].keyword == "::" {
			index = len(nodes) - len(skipQualifiers(nodes[index+1:]))
			if index+1 < len(nodes) && nodes[index+1].keyword == "(" { // a length
				index++
			}
		} else {
			nodes[index].children = removeCasts(nodes[index].children)
			kept = append(kept, nodes[index])
		}
	}
	return kept
}

func (v parameterVisitor) visitNodes(nodes []nameNode) {
	for index, node := range nodes {
		switch {
		case node.kind == tokenGroup:
			v.visitNodes(node.children)
		case (node.keyword == "=" || node.keyword == "<>" || node.keyword == "!=") && index > 0:
			v.visitComparison(nodes[:index], nodes[index+1:])
		case index > 0 && (node.keyword == "VALUES" || node.keyword == "SELECT") && nodes[index-1].keyword == "(" && findKeyword(nodes[:1], "INSERT", "REPLACE", "WITH") == 0:
			v.visitInsertion(nodes[index-1].children, nodes[index:])
		}
	}
}

// visitComparison takes the nodes on both sides of an operator, which may also be that of an assignment.
func (v parameterVisitor) visitComparison(left, right []nameNode) {
	last := len(left) - 1
	if left[last].isIdentifier() {
		v.visitValue(left[last].text, right)
		return
	}
	if arguments := skipQualifiers(left[last].children); left[last].keyword == "(" && len(arguments) == 1 && arguments[0].isIdentifier() {
		v.visitValue(arguments[0].text, right) // as in trim(password)
		return
	}
	if right = skipQualifiers(right); len(right) == 0 || last > 0 && strings.HasPrefix(left[last-1].keyword, ">") { // the key of a member follows ->>
		return
	}
	if right[0].isIdentifier() && (len(right) == 1 || right[1].keyword != "(") {
		if last > 0 && left[last].keyword == "(" { // a function precedes its arguments
			last--
		}
		v.visitOperand(right[0].text, left[last:])
	} else if left[last].keyword == "(" && right[0].keyword == "(" && (last == 0 || findKeyword(left[last-1:last], "SET", ",", "WHERE", "AND", "OR") == 0) {
		v.visitInsertion(left[last].children, []nameNode{{keyword: "VALUES"}, right[0]})
	}
}

func skipQualifiers(nodes []nameNode) []nameNode {
	for len(nodes) > 2 && nodes[1].keyword == "." {
		nodes = nodes[2:]
	}
	return nodes
}

// visitInsertion takes the list of columns, and the nodes from VALUES or SELECT on.
func (v parameterVisitor) visitInsertion(columnList, source []nameNode) {
	columns := splitAtCommas(columnList)
	if slices.ContainsFunc(columns, func(column []nameNode) bool { return len(column) != 1 }) { // it is a query of WITH
		return
	}
	rows := [][]nameNode{source[1:]}
	if source[0].keyword == "VALUES" {
		rows = nil
		for rest := source[1:]; len(rest) > 0 && findKeyword(rest[:1], "(", ",") == 0; rest = rest[1:] {
			rows = append(rows, rest[0].children)
		}
	}
	for _, row := range rows {
		values := splitAtCommas(row)
		for index, value := range values[:min(len(values), len(columns))] {
			v.visitValue(columns[index][0].text, value)
		}
	}
}

// visitValue takes the nodes from the start of an expression on, and follows each operand of a concatenation.
func (v parameterVisitor) visitValue(column string, nodes []nameNode) {
	for nodes = v.visitOperand(column, nodes); len(nodes) > 0 && nodes[0].keyword == "||"; {
		nodes = v.visitOperand(column, nodes[1:])
	}
}

// visitOperand returns the nodes that follow the first operand. Of most functions only the first argument is the value.
func (v parameterVisitor) visitOperand(column string, nodes []nameNode) (rest []nameNode) {
	if nodes = skipQualifiers(nodes); len(nodes) == 0 {
		return nil
	}
	function := ""
	if len(nodes) > 1 && nodes[0].isIdentifier() && nodes[1].keyword == "(" {
		function, nodes = strings.ToUpper(nodes[0].text), nodes[1:]
	}
	switch digits, isParameter := strings.CutPrefix(nodes[0].text, parameterMarker); {
	case isParameter:
		if index, err := strconv.Atoi(digits); err == nil {
			v(column, index)
		}
	case nodes[0].keyword == "CASE":
		for index, node := range nodes[0].children {
			if node.keyword == "THEN" || node.keyword == "ELSE" {
				v.visitValue(column, nodes[0].children[index+1:])
			}
		}
	case nodes[0].keyword == "(" && !nodes[0].isSubquery():
		for index, argument := range splitAtCommas(nodes[0].children) {
			if index == 0 || slices.Contains([]string{"COALESCE", "IFNULL", "CONCAT"}, function) {
				v.visitValue(column, argument)
			}
		}
	}
	return nodes[1:]
}

func splitAtCommas(nodes []nameNode) (parts [][]nameNode) {
	for comma := findKeyword(nodes, ","); comma >= 0; comma = findKeyword(nodes, ",") {
		parts, nodes = append(parts, nodes[:comma]), nodes[comma+1:]
	}
	return append(parts, nodes)
}
