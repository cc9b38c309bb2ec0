package masking

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Many formats give the name of a secret and its value as two fields of one record, in either order: a JSON object
// {"name": "DB_PASSWORD", "value": "x"}, an item of a YAML list, the attributes of a tag, or the children of an XML element.
// A payload may be any fragment of such a document, so it is scanned for fields and delimiters and not parsed.

// When in doubt, each value of a record with the name of a secret is one, unless its key plainly says something else.
var (
	// nameFieldSuffixes end the keys whose value names a record, and labelFieldSuffixes those whose value may also
	// describe it, as in grant_type=password. After a label only the keys with valueFieldSuffixes hold secrets.
	nameFieldSuffixes  = strings.Fields("name names key keys field param parameter variable property attribute setting option")
	labelFieldSuffixes = strings.Fields("id type path label")
	valueFieldSuffixes = strings.Fields("value values content default")
	// plainFieldSuffixes end the keys of metadata.
	plainFieldSuffixes = strings.Fields("action op method scope namespace environment env region kind class version " +
		"index time timestamp date _at status state user owner host url uri description placeholder title session")
)

// getFieldPattern matches a field, with one group for its key and one for its value, or a delimiter of records, without a group.
var getFieldPattern = sync.OnceValue(func() *regexp.Regexp {
	const (
		element   = `<([\w:-]+)>([^<]*)</[\w:-]+>`
		quoted    = `\\"([^\r\n]*?)\\"|"((?:[^"\\\r\n]|\\.)*)"|'([^'\r\n]*)'`
		yamlField = `([\w.-]+):[ \t]+([^\s"'{\[][^\r\n{}]*?)[ \t]*\r?$`
		field     = `([\w.-]+)\\?["']?[ \t]*(?:=>|[:=])[ \t]*(?:` + quoted + `|(\[\s*"[^\[\]{}]*\]|[^\s"',{}<>\[]+))`
		delimiter = `[{}<>]|^[ \t]*- |^---|^\r?\n`
	)
	return regexp.MustCompile(`(?m)` + element + `|` + yamlField + `|` + field + `|` + delimiter)
})

// fieldRecord is a record whose end has not been reached.
type fieldRecord struct {
	hasSecretName, hasSecretLabel bool
	// isButton marks an HTML input whose value is a label or a constant.
	isButton bool
	// isValue marks an object under a key such as "value".
	isValue bool
	// valueSpans and otherSpans have not been reported yet.
	valueSpans, otherSpans [][2]int
}

// trimKey returns key in lower case and without the end of forms such as variable[key], value[] and name2.
func trimKey(key string) string {
	return strings.TrimRight(strings.TrimSuffix(strings.ToLower(key), "%5d"), "[].0123456789")
}

// addField takes a result of trimKey and the span of a field in content. It returns the spans that the field identifies as secrets.
func (r *fieldRecord) addField(content []byte, key string, span [2]int) (secretSpans [][2]int) {
	const maxSpaceCount = 1 // "API token" is a name, and "reset the password" is a sentence
	hasSuffix := func(suffix string) bool { return strings.HasSuffix(key, suffix) }
	value := viewString(content[span[0]:span[1]])
	isSecretName := func() bool {
		name := strings.TrimSuffix(value, "]")
		return strings.Count(name, " ") <= maxSpaceCount && IsSecretName(strings.ReplaceAll(name, " ", "_"))
	}
	switch {
	case value == "" || isStatusText(viewBytes(value)):
	case key == "type" && slices.Contains([]string{"submit", "button", "reset", "checkbox", "radio"}, value):
		r.isButton = true
	case isValueKey(key):
		r.valueSpans = append(r.valueSpans, span)
	case key == "k" || slices.ContainsFunc(nameFieldSuffixes, hasSuffix):
		r.hasSecretName = r.hasSecretName || isSecretName()
	case slices.ContainsFunc(labelFieldSuffixes, hasSuffix):
		r.hasSecretLabel = r.hasSecretLabel || isSecretName()
	case !slices.ContainsFunc(plainFieldSuffixes, hasSuffix):
		r.otherSpans = append(r.otherSpans, span)
	}
	if r.hasSecretName && !r.isButton {
		isImplausible := func(span [2]int) bool { return !IsPlausibleSecret(viewString(content[span[0]:span[1]])) }
		secretSpans, r.otherSpans = slices.DeleteFunc(r.otherSpans, isImplausible), nil
	}
	if (r.hasSecretName || r.hasSecretLabel) && !r.isButton {
		secretSpans, r.valueSpans = append(secretSpans, r.valueSpans...), nil
	}
	return secretSpans
}

// isInFieldValue reports whether the hint at offset may be in the value of a field, and not only in its key.
func isInFieldValue(content []byte, offset int) bool {
	preceding := GetTail(content[:offset])
	preceding = bytes.TrimRight(preceding[:bytes.LastIndexAny(preceding, "\"':=>&\n")+1], "\"'\\ \t")
	return len(preceding) == 0 && offset > tailSize || len(preceding) > 0 && strings.IndexByte(":=>", preceding[len(preceding)-1]) >= 0
}

// isValueKey takes a result of trimKey.
func isValueKey(key string) bool {
	return slices.ContainsFunc(valueFieldSuffixes, func(suffix string) bool { return strings.HasSuffix(key, suffix) })
}

// appendSiblingSecrets adds the values of the records in content[start:] that have the name of a secret.
func appendSiblingSecrets(spans [][2]int, content []byte, start int) [][2]int {
	nested, previousEnd, lineFieldCount := []fieldRecord{{}}, start, 0
	for _, match := range getFieldPattern().FindAllSubmatchIndex(content[start:], -1) {
		groups := slices.DeleteFunc(match[2:], func(offset int) bool { return offset < 0 })
		current, firstByte := &nested[len(nested)-1], content[start+match[0]]
		skipped := content[previousEnd : start+match[0]]
		switch previousEnd = start + match[1]; {
		case len(groups) > 0:
			key := trimKey(string(content[start+groups[0] : start+groups[1]]))
			valueStart, valueEnd := start+groups[2], start+groups[3]
			isAssigned := content[valueStart-1] == '='
			if slices.Contains(skipped, '\n') {
				if isAssigned && lineFieldCount > 1 { // each line of a log is a record
					current.hasSecretLabel = current.hasSecretLabel || current.hasSecretName
					current.hasSecretName, current.otherSpans = false, nil
				}
				lineFieldCount = 0
			}
			if lineFieldCount++; isAssigned && !isValueKey(key) && isForm(content[valueStart:min(valueEnd+1, len(content))]) {
				continue
			}
			for _, span := range splitList(content, [2]int{valueStart, valueEnd}) {
				spans = append(spans, current.addField(content, key, span)...)
			}
			if slices.Contains(content[valueStart:valueEnd], '{') { // a document in a string
				spans = appendSiblingSecrets(spans, content[:valueEnd], valueStart)
			}
		case firstByte == '{':
			isValue := isValueKey(trimKey(string(bytes.TrimRight(GetTail(skipped), "\"'\\:=[ \t\r\n"))))
			nested = append(nested, fieldRecord{isValue: isValue, hasSecretName: isValue && current.hasSecretName})
		case firstByte == '}' && len(nested) > 1:
			if nested = nested[:len(nested)-1]; current.isValue {
				parent := &nested[len(nested)-1]
				parent.otherSpans = append(append(parent.otherSpans, current.valueSpans...), current.otherSpans...)
			}
		default:
			*current = fieldRecord{}
		}
	}
	return spans
}

// splitList returns the strings of the list at span, or span if it has no list of strings.
func splitList(content []byte, span [2]int) (items [][2]int) {
	value := content[span[0]:span[1]]
	if !bytes.HasPrefix(value, []byte("[")) || !slices.Contains(value, '"') {
		return [][2]int{span}
	}
	return appendSecretSpans(nil, content, span[0], getItemPatterns()["strings"].FindAllSubmatchIndex(value, -1))
}
