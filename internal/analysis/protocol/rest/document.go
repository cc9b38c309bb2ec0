package rest

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// maxFieldCount is the largest JSON object whose members become fields.
const maxFieldCount = 64

// The members by which APIs conventionally identify an object.
var (
	linkMembers       = []string{"url", "href", "self", "@odata.id"}
	identifierMembers = []string{"id", "uuid", "name", "slug", "key"}
)

type object = map[string]any

// document is a parsed body.
type document struct {
	// value has JSON in a canonical form, and anything else without surrounding white space.
	value   protocol.Value
	parsed  any    // nil unless the body is JSON
	members object // nil unless it is a JSON object
}

// parseDocument takes nil for a body that is not known.
func parseDocument(body []byte) document {
	if body == nil {
		return document{value: protocol.NewExistence(true)}
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	var parsed any
	if decoder.Decode(&parsed) == nil && len(bytes.TrimLeft(body[decoder.InputOffset():], " \t\r\n")) == 0 {
		return newDocument(parsed)
	}
	return document{value: protocol.NewValue(bytes.TrimSpace(body))}
}

func newDocument(parsed any) document {
	members, _ := parsed.(object)
	return document{formatJSON(parsed), parsed, members}
}

// formatJSON gives the result of json.Marshal, which needs reflection and sorts through copies.
func formatJSON(parsed any) protocol.Value { return protocol.NewValue(appendJSON(nil, parsed)) }

func appendJSON(text []byte, parsed any) []byte {
	needsEscape := func(character rune) bool {
		return character < ' ' || character > '~' || strings.ContainsRune(`"\<>&`, character)
	}
	switch value := parsed.(type) {
	case json.Number:
		return append(text, value...)
	case string:
		if !strings.ContainsFunc(value, needsEscape) {
			return append(append(append(slices.Grow(text, len(value)+2), '"'), value...), '"')
		}
	case object:
		const typicalMemberSize = 32
		text = append(slices.Grow(text, typicalMemberSize*len(value)), '{')
		for _, name := range listNames(value) {
			text = append(appendJSON(append(appendJSON(text, name), ':'), value[name]), ',')
		}
		return append(bytes.TrimSuffix(text, []byte(",")), '}')
	case []any:
		text = append(text, '[')
		for _, element := range value {
			text = append(appendJSON(text, element), ',')
		}
		return append(bytes.TrimSuffix(text, []byte(",")), ']')
	}
	encoded, _ := json.Marshal(parsed) // it was decoded from JSON
	return append(text, encoded...)
}

func listNames(members object) []string {
	names := slices.AppendSeq(make([]string, 0, len(members)), maps.Keys(members))
	slices.Sort(names)
	return names
}

// isScalar reports whether the body is a JSON string, number or Boolean.
func (d *document) isScalar() bool {
	_, isArray := d.parsed.([]any)
	return d.parsed != nil && d.members == nil && !isArray
}

// listFields returns the sorted names of the members, or nil if they cannot all be fields.
func listFields(members object) []string {
	if _, hasEmptyName := members[""]; hasEmptyName || len(members) > maxFieldCount {
		return nil
	}
	return listNames(members)
}

// isRepresentationOf reports whether a response shows the resource that sent was written to, and
// not a status message: it repeats at least one of sent's members, and lacks none of them.
func (d *document) isRepresentationOf(sent *document) bool {
	hasEqualMember := false
	for name, member := range sent.members {
		returned, isReturned := d.members[name]
		if !isReturned && member != nil {
			return false
		}
		hasEqualMember = hasEqualMember || isReturned && bytes.Equal(formatJSON(member).Bytes, formatJSON(returned).Bytes)
	}
	return hasEqualMember
}

// listElements returns the objects of a listing: an array, or the arrays in an envelope such as
// {"count": 2, "results": [...]}. An object that has an identity of its own is no envelope.
func (d *document) listElements() (elements []object) {
	arrays := []any{d.parsed}
	if d.members != nil && len(listIdentifiers(d.members)) == 0 {
		for _, name := range listFields(d.members) {
			arrays = append(arrays, d.members[name])
		}
	}
	for _, candidate := range arrays {
		array, _ := candidate.([]any)
		for _, element := range array {
			if members, isObject := element.(object); isObject {
				elements = append(elements, members)
			}
		}
	}
	return elements
}

// listIdentifiers returns the path segments by which a collection may address an object. After the first,
// a number is left out, since it could be the first identifier of another object.
func listIdentifiers(members object) (segments []string) {
	if metadata, isObject := members["metadata"].(object); isObject && members["kind"] != nil {
		members = metadata // Kubernetes
	}
	for _, name := range identifierMembers {
		text, _ := members[name].(string)
		if number, isNumber := members[name].(json.Number); isNumber {
			text = number.String()
		}
		segment := escapeSegment(text)
		if isNumeric := strings.Trim(text, "0123456789") == ""; text != "" && (len(segments) == 0 || !isNumeric) && !slices.Contains(segments, segment) {
			segments = append(segments, segment)
		}
	}
	return segments
}

// isIdentifiedBy reports whether the last segment of key identifies the object.
func isIdentifiedBy(members object, key string) bool {
	return slices.Contains(listIdentifiers(members), path.Base(key))
}

func getParent(key string) string { return key[:max(strings.LastIndexByte(key, '/'), 0)] }

// escapeSegment spells a path segment in one way, with only the characters escaped that delimit keys.
var escapeSegment = strings.NewReplacer("%", "%25", "/", "%2F", "?", "%3F").Replace

// normalizePath returns the key of a URL's path. Equivalent spellings (RFC 3986, section 6.2.2) and a
// trailing slash make no difference, so the root is "".
func normalizePath(target *url.URL) string {
	var segments []string
	for escaped := range strings.SplitSeq(target.EscapedPath(), "/") {
		switch segment, _ := url.PathUnescape(escaped); segment { // EscapedPath is valid
		case "", ".":
		case "..":
			segments = segments[:max(len(segments)-1, 0)]
		default:
			segments = append(segments, "/"+escapeSegment(segment))
		}
	}
	return strings.Join(segments, "")
}

// normalizeQuery sorts the parameters by name.
func normalizeQuery(target *url.URL) string {
	if target.RawQuery == "" {
		return ""
	}
	if parameters, err := url.ParseQuery(target.RawQuery); err == nil {
		return parameters.Encode()
	}
	return target.RawQuery
}

// NormalizeBody returns JSON in a canonical form.
func (resourceAPI) NormalizeBody(body []byte) []byte { return parseDocument(body).value.Bytes }
