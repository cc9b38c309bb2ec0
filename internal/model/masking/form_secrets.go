package masking

import (
	"bytes"
	"regexp"
	"strings"
	"sync"
)

// appendFormSecrets treats each query or URL-encoded form in content[start:] as one record. In a form that
// is a whole line or string, a value may have spaces, as curl -d sends them, and so extends to the end of its field.
func appendFormSecrets(spans [][2]int, content []byte, start int) [][2]int {
	for _, fieldSeparator := range []string{"&", escapedAmpersand, ";"} {
		if bytes.Contains(content[start:], viewBytes(fieldSeparator)) {
			spans = appendSeparatedForms(spans, content, start, fieldSeparator)
		}
	}
	return spans
}

// escapedAmpersand is how the JSON encoders of Go and Rails write "&".
const escapedAmpersand = `\u0026`

func appendSeparatedForms(spans [][2]int, content []byte, start int, fieldSeparator string) [][2]int {
	for start < len(content) {
		rest := viewString(content[start:])
		separators := "\r\n\x00\"'<>"
		isWholeForm := findKeyStart(rest[:findDelimiter(rest, "="+separators)]) == 0
		if isWholeForm && (start == 0 || content[start-1] == '\n') {
			separators = "\r\n\x00"
		} else if !isWholeForm {
			separators += " \t"
		}
		end := start + findDelimiter(rest, separators)
		if form := rest[:end-start]; strings.Contains(form, fieldSeparator) {
			isWholeForm = isWholeForm && (start == 0 || content[start-1] != ' ' && content[start-1] != '\t')
			spans = appendFormFields(spans, content[:end], start, fieldSeparator, isWholeForm)
		}
		start = end + 1
	}
	return spans
}

// findDelimiter returns the index of the first of delimiters in text, or its length.
func findDelimiter(text, delimiters string) int {
	if index := strings.IndexAny(text, delimiters); index >= 0 {
		return index
	}
	return len(text)
}

// findKeyStart returns the index of the key at the end of text.
func findKeyStart(text string) int { return strings.LastIndexAny(text, " \t?/:;({") + 1 }

// appendFormFields takes the form content[start:].
func appendFormFields(spans [][2]int, content []byte, start int, fieldSeparator string, isWholeForm bool) [][2]int {
	var record fieldRecord
	for field := range strings.SplitSeq(viewString(content[start:]), fieldSeparator) {
		key, value, _ := strings.Cut(field, "=")
		valueStart := start + len(key) + 1
		if start += len(field) + len(fieldSeparator); !isWholeForm {
			value = value[:findDelimiter(value, " \t")]
		}
		if value == "" {
			continue
		}
		span, key := [2]int{valueStart, valueStart + len(value)}, trimKey(key[findKeyStart(key):])
		isMissedByPatterns := fieldSeparator == escapedAmpersand || fieldSeparator == "&" && strings.Contains(value, " ")
		if isMissedByPatterns && IsSecretName(key) && !isStatusText(viewBytes(value)) {
			spans = append(spans, span)
		}
		spans = append(spans, record.addField(content, key, span)...)
	}
	return spans
}

// isForm reports whether the rest of a word has another field.
func isForm(rest []byte) bool {
	_, next, _ := bytes.Cut(rest, []byte("&"))
	return bytes.IndexAny(next, "=[") > 0
}

// getPartPattern matches a part of a multipart form, with groups for its key and its value.
var getPartPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)form-data;[ \t]*name="?([^\s";]+)[^\r\n]*\r?\n(?:[^\r\n]+\r?\n)*\r?\n((?s:.*?))(?:\r?\n--|\z)`)
})

// appendMultipartSecrets treats the parts of a multipart form in content[start:] as one record.
func appendMultipartSecrets(spans [][2]int, content []byte, start int) [][2]int {
	if !bytes.Contains(content[start:], []byte("form-data")) {
		return spans
	}
	var record fieldRecord
	for _, match := range getPartPattern().FindAllSubmatchIndex(content[start:], -1) {
		key := trimKey(string(content[start+match[2] : start+match[3]]))
		spans = append(spans, record.addField(content, key, [2]int{start + match[4], start + match[5]})...)
	}
	return spans
}
