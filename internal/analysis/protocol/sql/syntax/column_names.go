package syntax

import (
	"slices"
	"strings"
)

// ListColumnNames takes a list of columns or a query. For each column it returns the tokens that may name its value, which excludes the conditions of a CASE.
// After an operator or a function that extracts a member of a document, those include the content of the strings.
func ListColumnNames(text string, dialect Dialect) [][]string {
	columns, depth, isCondition := [][]string{nil}, 0, false
	tokens := slices.DeleteFunc(slices.Collect(SplitTokens(text, dialect)), func(token string) bool { return token == " " })
	if len(tokens) > 0 && slices.Contains([]string{"DELETE", "INSERT", "UPDATE"}, strings.ToUpper(tokens[0])) {
		tokens = tokens[max(slices.IndexFunc(tokens, func(token string) bool { return strings.EqualFold(token, "RETURNING") }), 0):]
	} else if len(tokens) > 0 && strings.EqualFold(tokens[0], "EXPLAIN") {
		return columns
	}
	extractsMember := false
	for index, token := range tokens {
		extractsMember = extractsMember && columns[len(columns)-1] != nil || index > 0 && startsExtraction(tokens[index-1], token)
		switch keyword := strings.ToUpper(token); {
		case token == "(" && len(columns) == 1 && columns[0] == nil && (index == 0 || tokens[index-1] == "(" && depth == 0 || strings.EqualFold(tokens[index-1], "FROM")): // a query in parentheses
		case token == "(" || token == "[":
			depth++
		case token == ")" || token == "]":
			depth--
		case depth == 0 && token == ",":
			columns = append(columns, nil)
		case depth == 0 && (keyword == "SELECT" || keyword == "RETURNING"):
			columns = [][]string{nil}
		case depth == 0 && keyword == "FROM" && (index == 0 || !strings.EqualFold(tokens[index-1], "DISTINCT")):
			if len(columns) > 1 || !slices.Equal(columns[0], []string{"*"}) || index+1 == len(tokens) || tokens[index+1] != "(" {
				return columns
			}
			columns = [][]string{nil} // those of the subquery follow
		case keyword == "WHEN" || keyword == "THEN":
			isCondition = keyword == "WHEN"
		case index+1 < len(tokens) && tokens[index+1] == ".": // the name of a table
		case !isCondition:
			names := &columns[len(columns)-1]
			*names = append(*names, getTokenName(token, dialect, extractsMember))
		}
	}
	return columns
}

// startsExtraction reports whether two adjacent tokens are an operator such as ->> or #>, a subscript, or a call such as JSON_EXTRACT(.
func startsExtraction(previous, token string) bool {
	if token == "(" {
		function := strings.ToLower(previous)
		return slices.ContainsFunc([]string{"_extract", "extractvalue", "_path", "xpath", "json_value", "json_query", "_object_field", "fetchval"},
			func(part string) bool { return strings.Contains(function, part) })
	}
	return token == "[" || (previous == "-" || previous == "#") && token[0] == '>'
}

// getTokenName removes the quotes of a name. If isPath, it does so for a string too, with the suffixes that follow the last key of a path.
func getTokenName(token string, dialect Dialect, isPath bool) string {
	source := lexer{text: token, Dialect: dialect}
	switch kind, text := source.cutToken(); {
	case kind == tokenName:
		return text
	case kind == tokenString && isPath:
		return strings.TrimRight(strings.TrimSuffix(text, "/text()"), `}]" `)
	default:
		return token
	}
}

// ExpandWildcard returns a result of ListColumnNames with width columns, if it has fewer and one of them is "*".
func ExpandWildcard(columns [][]string, width int) [][]string {
	if len(columns) >= width {
		return columns
	}
	index := slices.IndexFunc(columns, func(names []string) bool { return len(names) > 0 && names[len(names)-1] == "*" })
	if index < 0 {
		return columns
	}
	return slices.Insert(columns, index, make([][]string, width-len(columns))...)
}
