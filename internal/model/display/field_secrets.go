package display

import (
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Many formats give the name of a secret and its value as two fields of one record, in either order: a JSON object
// {"name": "DB_PASSWORD", "value": "x"}, an item of a YAML list, the attributes of a tag, or the children of an XML element.
// A payload may be any fragment of such a document, so it is scanned for fields and delimiters and not parsed.

// nameFieldSuffixes end the keys whose value names a record, and valueFieldSuffixes the keys that hold its value.
var (
	nameFieldSuffixes  = []string{"name", "key", "id", "type", "field", "path", "label", "param", "parameter", "variable", "property", "attribute"}
	valueFieldSuffixes = []string{"value", "content", "default"}
)

// getFieldPattern matches a field, with one group for its key and one for its value, or a delimiter of records, without a group.
var getFieldPattern = sync.OnceValue(func() *regexp.Regexp {
	const (
		element   = `<([\w:-]+)>([^<]*)</[\w:-]+>`
		quoted    = `\\"([^\r\n]*?)\\"|"((?:[^"\\\r\n]|\\.)*)"|'([^'\r\n]*)'`
		yamlField = `([\w.-]+):[ \t]+([^\s"'{\[][^\r\n{}]*?)[ \t]*\r?$`
		field     = `([\w.-]+)\\?["']?[ \t]*(?:=>|[:=])[ \t]*(?:` + quoted + `|([^\s"',{}<>\[]+))`
		delimiter = `[{}<>]|^[ \t]*- |^---|^\r?\n`
	)
	return regexp.MustCompile(`(?m)` + element + `|` + yamlField + `|` + field + `|` + delimiter)
})

// fieldRecord is a record whose end has not been reached.
type fieldRecord struct {
	hasSecretName bool
	// isButton marks an HTML input whose value is a label or a constant.
	isButton   bool
	valueSpans [][2]int
}

// addField takes the key and the span of a field in content. It returns the spans that the field identifies as secrets.
func (r *fieldRecord) addField(content []byte, key string, span [2]int) (secretSpans [][2]int) {
	hasSuffix := func(suffix string) bool { return strings.HasSuffix(key, suffix) }
	value := content[span[0]:span[1]]
	switch {
	case len(value) == 0 || isStatusText(value):
	case key == "type" && slices.Contains([]string{"submit", "button", "reset", "checkbox", "radio"}, string(value)):
		r.isButton = true
	case slices.ContainsFunc(valueFieldSuffixes, hasSuffix):
		r.valueSpans = append(r.valueSpans, span)
	case slices.ContainsFunc(nameFieldSuffixes, hasSuffix):
		const maxSpaceCount = 1 // "API token" is a name, and "reset the password" is a sentence
		name := strings.TrimSuffix(string(value), "]")
		r.hasSecretName = r.hasSecretName || strings.Count(name, " ") <= maxSpaceCount && IsSecretName(strings.ReplaceAll(name, " ", "_"))
	}
	if r.hasSecretName && !r.isButton {
		secretSpans, r.valueSpans = r.valueSpans, nil
	}
	return secretSpans
}

// appendSiblingSecrets adds the values of the records in content[start:] that have the name of a secret.
func appendSiblingSecrets(spans [][2]int, content []byte, start int) [][2]int {
	lowercase := strings.ToLower(viewString(content[start:]))
	if !slices.ContainsFunc(valueFieldSuffixes, func(suffix string) bool { return strings.Contains(lowercase, suffix) }) {
		return spans
	}
	nested := []fieldRecord{{}}
	for _, match := range getFieldPattern().FindAllSubmatchIndex(content[start:], -1) {
		groups := slices.DeleteFunc(match[2:], func(offset int) bool { return offset < 0 })
		current, firstByte := &nested[len(nested)-1], content[start+match[0]]
		switch {
		case len(groups) > 0:
			key := strings.ToLower(string(content[start+groups[0] : start+groups[1]]))
			valueStart, valueEnd := start+groups[2], start+groups[3]
			spans = append(spans, current.addField(content, key, [2]int{valueStart, valueEnd})...)
			if slices.Contains(content[valueStart:valueEnd], '{') { // a document in a string
				spans = appendSiblingSecrets(spans, content[:valueEnd], valueStart)
			}
		case firstByte == '{':
			nested = append(nested, fieldRecord{})
		case firstByte == '}' && len(nested) > 1:
			nested = nested[:len(nested)-1]
		default:
			*current = fieldRecord{}
		}
	}
	return spans
}
