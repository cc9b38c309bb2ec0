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
	parameterVisitor(visit).visitNodes(lister.readNodes("", 0))
}

func (v parameterVisitor) visitNodes(nodes []nameNode) {
	for index, node := range nodes {
		switch {
		case node.kind == tokenGroup:
			v.visitNodes(node.children)
		case node.keyword == "=" && index > 0 && nodes[index-1].isIdentifier():
			v.visitValue(nodes[index-1].text, nodes[index+1:])
		case index > 0 && (node.keyword == "VALUES" || node.keyword == "SELECT") && nodes[index-1].keyword == "(" && findKeyword(nodes[:1], "INSERT", "REPLACE", "WITH") == 0:
			v.visitInsertion(nodes[index-1].children, nodes[index:])
		}
	}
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

// visitValue takes the nodes from the start of an expression on. Of most functions only the first argument is the value.
func (v parameterVisitor) visitValue(column string, nodes []nameNode) {
	if len(nodes) == 0 {
		return
	}
	if digits, isParameter := strings.CutPrefix(nodes[0].text, parameterMarker); isParameter {
		if index, err := strconv.Atoi(digits); err == nil {
			v(column, index)
		}
		return
	}
	function := ""
	for len(nodes) > 2 && nodes[1].keyword == "." { // the name of a schema
		nodes = nodes[2:]
	}
	if len(nodes) > 1 && nodes[0].isIdentifier() {
		function, nodes = strings.ToUpper(nodes[0].text), nodes[1:]
	}
	if nodes[0].keyword != "(" || nodes[0].isSubquery() {
		return
	}
	for index, argument := range splitAtCommas(nodes[0].children) {
		if index == 0 || slices.Contains([]string{"COALESCE", "IFNULL", "CONCAT"}, function) {
			v.visitValue(column, argument)
		}
	}
}

func splitAtCommas(nodes []nameNode) (parts [][]nameNode) {
	for comma := findKeyword(nodes, ","); comma >= 0; comma = findKeyword(nodes, ",") {
		parts, nodes = append(parts, nodes[:comma]), nodes[comma+1:]
	}
	return append(parts, nodes)
}
