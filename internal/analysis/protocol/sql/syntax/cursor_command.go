package syntax

import "strings"

// ParseCursorCommand returns "DECLARE", "FETCH" or "CLOSE" with the name of the cursor in lower case, or "" for another statement.
func ParseCursorCommand(text string, dialect Dialect) (keyword, name string) {
	for source := (lexer{text: text, Dialect: dialect}); source.text != ""; {
		switch kind, word := source.cutToken(); {
		case kind != tokenWord && kind != tokenName:
		case keyword == "":
			if keyword = strings.ToUpper(word); keyword != "DECLARE" && keyword != "FETCH" && keyword != "CLOSE" {
				return "", ""
			}
		case keyword != "FETCH":
			return keyword, strings.ToLower(word)
		default: // a direction may precede the name
			name = strings.ToLower(word)
		}
	}
	return keyword, name
}
