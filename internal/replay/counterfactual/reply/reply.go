// Package reply rewrites the bytes of a recorded reply for a counterfactual trial.
//
// Each protocol presents a reply as a table of values and encodes a changed table again, so the
// edits are written once. An edit returns nil if the reply does not allow it. A wrong result
// cannot mislead: the client then fails in another way, which confirms nothing.
package reply

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode"
)

// table holds the values of a reply. A reply that says "absent" has no rows, and a nil cell is a null.
type table struct {
	columns []string // empty unless the protocol names them
	rows    [][][]byte
	encode  func(rows [][][]byte) []byte
}

// Format rewrites the replies of one protocol.
type Format struct {
	parseTable func(reply []byte) *table
	newSuccess func(request, rejection []byte) []byte
}

var formats = map[string]Format{
	"redis":    {parseRedisTable, newRedisSuccess},
	"postgres": {parsePostgresTable, newPostgresSuccess},
	"mysql":    {parseMySQLTable, newMySQLSuccess},
	"http":     {parseHTTPTable, newHTTPSuccess},
}

// HasFormat reports whether the framing of a decoder's replies is known.
func HasFormat(protocolName string) bool { return formats[protocolName].parseTable != nil }

// FindFormat returns the format of a decoder's name. An unknown protocol is plain text.
func FindFormat(protocolName string) Format {
	if HasFormat(protocolName) {
		return formats[protocolName]
	}
	return Format{parseTextTable, newTextSuccess}
}

func parseTextTable(reply []byte) *table {
	return &table{rows: [][][]byte{{reply}}, encode: func(rows [][][]byte) []byte { return bytes.Join(slices.Concat(rows...), nil) }}
}

// newTextSuccess guesses the protocol of a peer that never answered.
func newTextSuccess(request, _ []byte) []byte {
	switch {
	case bytes.Contains(request, []byte(" HTTP/1.")):
		return newHTTPSuccess(request, request)
	case bytes.HasPrefix(request, []byte("*")):
		return newRedisSuccess(request, nil)
	case bytes.HasSuffix(request, []byte("\n")):
		return []byte("ok\n")
	default:
		return nil
	}
}

// NewSuccess returns a reply that accepts a request. rejection is the recorded reply, or nil if there is none.
func (f Format) NewSuccess(request, rejection []byte) []byte { return f.newSuccess(request, rejection) }

// editRows returns the reply with the rows that edit returns, or nil if that changes nothing.
func (f Format) editRows(reply []byte, edit func(*table) [][][]byte) []byte {
	parsed := f.parseTable(reply)
	if parsed == nil {
		return nil
	}
	original := parsed.encode(parsed.rows)
	rows := edit(parsed)
	for _, row := range rows {
		for index, cell := range row {
			row[index] = copySpacing(reply, cell)
		}
	}
	if edited := parsed.encode(rows); !bytes.Equal(edited, original) {
		return edited
	}
	return nil
}

// Replacement is a change of one occurrence of a value.
type Replacement struct {
	// Context is the text that precedes it. For a cell, that is the previous element of a list or the other cells of a row.
	Context []byte
	// Encode returns the changed reply.
	Encode func() []byte
}

// ReplaceValue returns the reply with the first result of ListReplacements.
func (f Format) ReplaceValue(reply []byte, field string, old, replacement []byte) []byte {
	if candidates := f.ListReplacements(reply, field, old, replacement); len(candidates) > 0 {
		return candidates[0].Encode()
	}
	return nil
}

// ListReplacements returns the ways to put replacement for the value old of a field, or of the whole key if field is empty.
// They are the equal cells or, if there are none, the JSON values, or else the words, or else the substrings.
func (f Format) ListReplacements(reply []byte, field string, old, replacement []byte) []Replacement {
	parsed := f.parseTable(reply)
	if parsed == nil {
		return nil
	}
	var cells, members, words, substrings []Replacement
	for rowIndex, row := range parsed.rows {
		for index, cell := range row {
			newReplacement := func(context []byte, parts ...[]byte) Replacement {
				return Replacement{context, func() []byte {
					return f.editRows(reply, func(edited *table) [][][]byte {
						edited.rows[rowIndex][index] = append([]byte{}, slices.Concat(parts...)...)
						return edited.rows
					})
				}}
			}
			if bytes.Equal(cell, old) && (parsed.getColumn(index) == field || !slices.Contains(parsed.columns, field)) {
				context := bytes.Join(row, []byte(" "))
				if len(row) == 1 {
					context = parsed.rows[max(rowIndex-1, 0)][0]
				}
				cells = append(cells, newReplacement(context, replacement))
			} else if edited := replaceJSON(cell, field, old, replacement); edited != nil {
				members = append(members, newReplacement(bytes.Join(row, []byte(" ")), edited))
			}
			for end := 0; len(old) > 0 && bytes.Contains(cell[end:], old); {
				start := end + bytes.Index(cell[end:], old)
				end = start + len(old)
				found := newReplacement(cell[:start], cell[:start], replacement, cell[end:])
				if substrings = append(substrings, found); !isAlphanumericAt(cell, start-1) && !isAlphanumericAt(cell, end) {
					words = append(words, found)
				}
			}
		}
	}
	for _, candidates := range [][]Replacement{cells, members, words} {
		if len(candidates) > 0 {
			return candidates
		}
	}
	return substrings
}

func isAlphanumericAt(text []byte, offset int) bool {
	return offset >= 0 && offset < len(text) && (unicode.IsLetter(rune(text[offset])) || unicode.IsDigit(rune(text[offset])))
}

// SwapValues returns the reply with each of two values in the place of the other.
func (f Format) SwapValues(reply, first, second []byte) []byte {
	return f.editRows(reply, func(parsed *table) [][][]byte {
		swapper := strings.NewReplacer(string(first), string(second), string(second), string(first))
		for _, row := range parsed.rows {
			for index, cell := range row {
				if cell != nil {
					row[index] = []byte(swapper.Replace(string(cell)))
				}
			}
		}
		return parsed.rows
	})
}

func (t *table) getColumn(index int) string {
	if index < len(t.columns) {
		return t.columns[index]
	}
	return ""
}

func parseJSON(content []byte) (parsed any) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	if decoder.UseNumber(); !json.Valid(content) || decoder.Decode(&parsed) != nil {
		return nil
	}
	return parsed
}

func formatJSON(parsed any) []byte {
	text, _ := json.Marshal(parsed) // it was decoded from JSON
	return text
}

// copySpacing puts a space after each separator of a compact JSON text if original has them, since a script may match it with grep.
func copySpacing(original, text []byte) []byte {
	var spaced bytes.Buffer
	if !bytes.Contains(original, []byte(`": `)) || bytes.Contains(text, []byte(`": `)) || !bytes.Contains(text, []byte(`":`)) || json.Indent(&spaced, text, "", "") != nil {
		return text
	}
	return []byte(strings.NewReplacer(",\n", ", ", "\n", "").Replace(spaced.String()))
}

// copyIndentation lays out a JSON text in lines as original is, since a script may read it line by line. It returns text if either is no such document.
func copyIndentation(original, text []byte) []byte {
	_, rest, hasLines := bytes.Cut(bytes.TrimSpace(original), []byte("\n"))
	indentation := rest[:len(rest)-len(bytes.TrimLeft(rest, " \t"))]
	var indented bytes.Buffer
	if !hasLines || !json.Valid(original) || json.Indent(&indented, bytes.TrimSpace(text), "", string(indentation)) != nil {
		return text
	}
	return append(indented.Bytes(), original[len(bytes.TrimRight(original, "\r\n")):]...)
}

// CopyIndentation returns edited with the layout of the indented JSON documents in the same cells of original, or nil if that changes nothing.
func (f Format) CopyIndentation(original, edited []byte) []byte {
	source := f.parseTable(original)
	if source == nil {
		return nil
	}
	return f.editRows(edited, func(parsed *table) [][][]byte {
		for rowIndex, row := range parsed.rows[:min(len(parsed.rows), len(source.rows))] {
			for index := range min(len(row), len(source.rows[rowIndex])) {
				row[index] = copyIndentation(source.rows[rowIndex][index], row[index])
			}
		}
		return parsed.rows
	})
}

// replaceJSON replaces a member of an object. A whole object keeps the members that replacement
// lacks and that old lacks too, since a server adds members such as an identifier.
func replaceJSON(cell []byte, field string, old, replacement []byte) []byte {
	parsed := parseJSON(cell)
	object, isObject := parsed.(map[string]any)
	members, hasMembers := parseJSON(replacement).(map[string]any)
	switch _, hasField := object[field]; {
	case hasField:
		object[field] = parseJSON(replacement)
	case parsed == nil || !reflect.DeepEqual(parsed, parseJSON(old)):
		return nil
	case isObject && hasMembers:
		maps.Copy(object, members)
	default:
		return replacement
	}
	return formatJSON(object)
}

// RemoveValue returns the reply without the first row or list element that contains one of the values, or without any row if there are none.
func (f Format) RemoveValue(reply []byte, values ...[]byte) []byte {
	return f.editRows(reply, func(parsed *table) [][][]byte {
		if len(values) == 0 {
			return nil
		}
		countMatches := func(cells [][]byte) (count int) {
			for _, value := range values {
				if slices.ContainsFunc(cells, func(cell []byte) bool {
					return bytes.Equal(cell, value) || len(value) > 2 && bytes.Contains(cell, value)
				}) {
					count++
				}
			}
			return count
		}
		if edited := parsed.editJSONList(func(list []any) []any {
			return deleteBestMatch(list, func(element any) int { return countMatches([][]byte{formatJSON(element)}) })
		}); edited != nil {
			return edited
		}
		return deleteBestMatch(parsed.rows, countMatches)
	})
}

// deleteBestMatch deletes the last element with the highest positive count.
func deleteBestMatch[T any](elements []T, countMatches func(T) int) []T {
	bestIndex, bestCount := -1, 1
	for index, element := range elements {
		if count := countMatches(element); count >= bestCount {
			bestIndex, bestCount = index, count
		}
	}
	if bestIndex < 0 {
		return elements
	}
	return slices.Delete(elements, bestIndex, bestIndex+1)
}

// editJSONList edits a reply that is a JSON list, or an object with one. It returns nil for any other.
func (t *table) editJSONList(edit func([]any) []any) [][][]byte {
	if len(t.rows) != 1 || len(t.rows[0]) != 1 {
		return nil
	}
	switch parsed := parseJSON(t.rows[0][0]).(type) {
	case []any:
		return [][][]byte{{formatJSON(edit(parsed))}}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(parsed)) {
			if list, isList := parsed[name].([]any); isList {
				parsed[name] = edit(list)
				return [][][]byte{{formatJSON(parsed)}}
			}
		}
	}
	return nil
}

// AddValue returns the reply with a further row or list element. valuesByField holds the value of the whole key under "".
func (f Format) AddValue(reply []byte, valuesByField map[string][]byte) []byte {
	return f.editRows(reply, func(parsed *table) [][][]byte {
		whole, hasWhole := valuesByField[""]
		if len(parsed.columns) > 0 {
			row := make([][]byte, len(parsed.columns))
			for index, column := range parsed.columns {
				if row[index] = valuesByField[column]; row[index] == nil {
					row[index] = []byte("1")
				}
			}
			return append(parsed.rows, row)
		}
		if element := parseJSON(whole); element != nil {
			if edited := parsed.editJSONList(func(list []any) []any { return append(list, element) }); edited != nil {
				return edited
			}
		}
		if hasWhole {
			return append(parsed.rows, [][]byte{whole})
		}
		for _, field := range slices.Sorted(maps.Keys(valuesByField)) {
			parsed.rows = append(parsed.rows, [][]byte{[]byte(field)}, [][]byte{valuesByField[field]})
		}
		return parsed.rows
	})
}
