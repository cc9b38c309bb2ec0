package masking

import (
	"bytes"
	"regexp"
	"sync"
)

// getColumnListPattern matches the columns of an INSERT up to its rows.
var getColumnListPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\(([^()]+)\)\s*(?i:values)\s*\(`) })

// appendInsertedSecrets adds the strings that the INSERT statements in content[start:] store in columns with the name of a secret.
func appendInsertedSecrets(spans [][2]int, content []byte, start int, hasEscapes bool) [][2]int {
	for {
		match := getColumnListPattern().FindSubmatchIndex(content[start:])
		if match == nil {
			return spans
		}
		columns := bytes.Split(content[start+match[2]:start+match[3]], []byte(","))
		columnIndex, depth := 0, 1
		for start += match[1]; start < len(content) && (depth > 0 || bytes.IndexByte([]byte(",( \t\r\n"), content[start]) >= 0); start++ {
			switch character := content[start]; {
			case character == '(':
				depth++
			case character == ')':
				depth--
			case character == ',' && depth == 0:
				columnIndex = 0
			case character == ',' && depth == 1:
				columnIndex++
			case character == '\'':
				end := findClosingQuote(content, start+1, hasEscapes)
				if end > start+1 && columnIndex < len(columns) && IsSecretName(string(bytes.Trim(columns[columnIndex], " \t\r\n\"`"))) {
					spans = append(spans, [2]int{start + 1, end})
				}
				start = min(end, len(content)-1)
			}
		}
	}
}

// findClosingQuote returns the end of the SQL string whose text starts at offset.
func findClosingQuote(content []byte, offset int, hasEscapes bool) int {
	for ; offset < len(content); offset++ {
		if hasEscapes && content[offset] == '\\' || bytes.HasPrefix(content[offset:], []byte("''")) {
			offset++
		} else if content[offset] == '\'' {
			break
		}
	}
	return min(offset, len(content))
}
