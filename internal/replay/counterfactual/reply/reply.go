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

// ReplaceValue returns the reply with replacement for the value old of a field, or of the whole key if field is empty.
func (f Format) ReplaceValue(reply []byte, field string, old, replacement []byte) []byte {
	return f.editRows(reply, func(parsed *table) [][][]byte {
		for _, replace := range []func(cell []byte, column string) []byte{
			func(cell []byte, column string) []byte {
				if bytes.Equal(cell, old) && (column == field || !slices.Contains(parsed.columns, field)) {
					return replacement
				}
				return nil
			},
			func(cell []byte, _ string) []byte { return replaceJSON(cell, field, old, replacement) },
			func(cell []byte, _ string) []byte {
				if index := bytes.LastIndex(cell, old); index >= 0 && len(old) > 0 {
					return slices.Concat(cell[:index], replacement, cell[index+len(old):])
				}
				return nil
			},
		} {
			for _, row := range parsed.rows {
				for index, cell := range row {
					if replaced := replace(cell, parsed.getColumn(index)); replaced != nil {
						row[index] = replaced
						return parsed.rows
					}
				}
			}
		}
		return parsed.rows
	})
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
