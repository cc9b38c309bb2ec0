// Package reply rewrites the bytes of a recorded reply for a counterfactual trial.
//
// A protocol.ReplyCodec presents a reply as a table of values and encodes a changed table again, so the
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

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
)

// Format rewrites the replies of one protocol.
type Format struct{ codec *protocol.ReplyCodec }

var textCodec = protocol.ReplyCodec{ParseTable: parseTextTable, NewSuccess: newTextSuccess}

// HasFormat reports whether the framing of a decoder's replies is known.
func HasFormat(protocolName string) bool { return FindFormat(protocolName).codec != &textCodec }

// FindFormat returns the format of a decoder's name. An unknown protocol is plain text.
func FindFormat(protocolName string) Format {
	found, err := decode.FindProtocol(protocolName)
	if err != nil || found.ReplyCodec == nil {
		return Format{&textCodec}
	}
	return Format{found.ReplyCodec}
}

func parseTextTable(reply []byte) *protocol.ReplyTable {
	joinCells := func(rows [][][]byte) []byte { return bytes.Join(slices.Concat(rows...), nil) }
	return &protocol.ReplyTable{Rows: [][][]byte{{reply}}, EncodeRows: joinCells}
}

// newTextSuccess guesses the protocol of a peer that never answered.
func newTextSuccess(request, _ []byte) []byte {
	if codec := decode.DetectProtocol(request).ReplyCodec; codec != nil {
		return codec.NewSuccess(request, []byte{})
	}
	if bytes.HasSuffix(request, []byte("\n")) {
		return []byte("ok\n")
	}
	return nil
}

// NewSuccess returns a reply that accepts a request. rejection is the recorded reply, or nil if there is none.
func (f Format) NewSuccess(request, rejection []byte) []byte {
	return f.codec.NewSuccess(request, rejection)
}

// editRows returns the reply with the rows that edit returns, or nil if that changes nothing.
func (f Format) editRows(reply []byte, edit func(*protocol.ReplyTable) [][][]byte) []byte {
	parsed := f.codec.ParseTable(reply)
	if parsed == nil {
		return nil
	}
	original := parsed.EncodeRows(parsed.Rows)
	rows := edit(parsed)
	for _, row := range rows {
		for index, cell := range row {
			row[index] = copySpacing(reply, cell)
		}
	}
	if edited := parsed.EncodeRows(rows); !bytes.Equal(edited, original) {
		return edited
	}
	return nil
}

// IsEmpty reports whether a reply has neither a row nor an element.
func (f Format) IsEmpty(reply []byte) bool {
	parsed := f.codec.ParseTable(reply)
	return parsed != nil && !slices.ContainsFunc(parsed.Rows, func(row [][]byte) bool { return len(row) != 1 || row[0] != nil })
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
	parsed := f.codec.ParseTable(reply)
	if parsed == nil {
		return nil
	}
	var cells, members, words, substrings []Replacement
	for rowIndex, row := range parsed.Rows {
		for index, cell := range row {
			newReplacement := func(context []byte, parts ...[]byte) Replacement {
				return Replacement{context, func() []byte {
					return f.editRows(reply, func(edited *protocol.ReplyTable) [][][]byte {
						edited.Rows[rowIndex][index] = append([]byte{}, slices.Concat(parts...)...)
						return edited.Rows
					})
				}}
			}
			if bytes.Equal(cell, old) && (getColumn(parsed, index) == field || !slices.Contains(parsed.Columns, field)) {
				context := bytes.Join(row, []byte(" "))
				if len(row) == 1 {
					context = parsed.Rows[max(rowIndex-1, 0)][0]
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
	return f.editRows(reply, func(parsed *protocol.ReplyTable) [][][]byte {
		swapper := strings.NewReplacer(string(first), string(second), string(second), string(first))
		for _, row := range parsed.Rows {
			for index, cell := range row {
				if cell != nil {
					row[index] = []byte(swapper.Replace(string(cell)))
				}
			}
		}
		return parsed.Rows
	})
}

func getColumn(t *protocol.ReplyTable, index int) string {
	if index < len(t.Columns) {
		return t.Columns[index]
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
	source := f.codec.ParseTable(original)
	if source == nil {
		return nil
	}
	return f.editRows(edited, func(parsed *protocol.ReplyTable) [][][]byte {
		for rowIndex, row := range parsed.Rows[:min(len(parsed.Rows), len(source.Rows))] {
			for index := range min(len(row), len(source.Rows[rowIndex])) {
				row[index] = copyIndentation(source.Rows[rowIndex][index], row[index])
			}
		}
		return parsed.Rows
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
	return f.editRows(reply, func(parsed *protocol.ReplyTable) [][][]byte {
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
		if edited := editJSONList(parsed, func(list []any) []any {
			return deleteBestMatch(list, func(element any) int { return countMatches([][]byte{formatJSON(element)}) })
		}); edited != nil {
			return edited
		}
		return deleteBestMatch(parsed.Rows, countMatches)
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
func editJSONList(t *protocol.ReplyTable, edit func([]any) []any) [][][]byte {
	if len(t.Rows) != 1 || len(t.Rows[0]) != 1 {
		return nil
	}
	switch parsed := parseJSON(t.Rows[0][0]).(type) {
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
	return f.editRows(reply, func(parsed *protocol.ReplyTable) [][][]byte {
		whole, hasWhole := valuesByField[""]
		if len(parsed.Columns) > 0 {
			row := make([][]byte, len(parsed.Columns))
			for index, column := range parsed.Columns {
				if row[index] = valuesByField[column]; row[index] == nil {
					row[index] = []byte("1")
				}
			}
			return append(parsed.Rows, row)
		}
		if element := parseJSON(whole); element != nil {
			if edited := editJSONList(parsed, func(list []any) []any { return append(list, element) }); edited != nil {
				return edited
			}
		}
		if hasWhole {
			return append(parsed.Rows, [][]byte{whole})
		}
		for _, field := range slices.Sorted(maps.Keys(valuesByField)) {
			parsed.Rows = append(parsed.Rows, [][]byte{[]byte(field)}, [][]byte{valuesByField[field]})
		}
		return parsed.Rows
	})
}

// JoinValues returns the values of reply without its framing: the cells of a row joined by "|", and the rows by ", ".
func (f Format) JoinValues(reply []byte) []byte {
	parsed := f.codec.ParseTable(reply)
	if parsed == nil {
		return reply
	}
	rows := make([][]byte, len(parsed.Rows))
	for index, row := range parsed.Rows {
		rows[index] = bytes.Join(row, []byte("|"))
	}
	return bytes.Join(rows, []byte(", "))
}

// MapValues returns reply with the result of replace for each of its values.
func (f Format) MapValues(reply []byte, replace func(value []byte) []byte) []byte {
	return f.editRows(reply, func(parsed *protocol.ReplyTable) [][][]byte {
		for _, row := range parsed.Rows {
			for index, cell := range row {
				if len(cell) > 0 {
					row[index] = replace(cell)
				}
			}
		}
		return parsed.Rows
	})
}
