package reply

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol"
)

// Mutation is a well-formed reply that differs from the recorded one in one value, or in its rows.
type Mutation struct {
	Reply []byte
	// Field is the column or the JSON member that differs, and Old its recorded value. Both may be empty.
	Field, Old string
	// IsAddition means that it supplies a value or an element where the recorded reply had none.
	IsAddition bool
	// rank is lower for a mutation that is more likely to change what a script decides.
	rank        int
	isIncrement bool
}

// maxLeafCount bounds the values of one reply that are mutated, and maxRemovalCount the rows, elements or lines that are removed singly.
const maxLeafCount, maxRemovalCount = 64, 4

// missingValue is the Mutation.Old of a row, an element or a member that the recorded reply lacks.
const missingValue = "(missing)"

// mutator collects the mutations of one reply.
type mutator struct {
	words     []string
	numbers   []int64
	leafCount int
	mutations []Mutation
}

// ListMutations returns replies with other values, the most promising first. dictionary holds the
// words and numbers that the script may have expected, in order of likelihood.
func (f Format) ListMutations(reply []byte, dictionary []string) []Mutation {
	parsed := f.codec.ParseTable(reply)
	if parsed == nil {
		return nil
	}
	var m mutator
	for _, token := range dictionary {
		if number, err := strconv.ParseInt(token, 10, 64); err == nil {
			m.numbers = append(m.numbers, number)
		} else {
			m.words = append(m.words, token)
		}
	}
	m.mutateRows(parsed)
	for _, row := range parsed.Rows {
		for index, cell := range row {
			m.mutateCell(getColumn(parsed, index), cell, func(changed []byte) []byte {
				row[index] = changed
				defer func() { row[index] = cell }()
				return parsed.EncodeRows(parsed.Rows)
			})
		}
	}
	slices.SortStableFunc(m.mutations, func(first, second Mutation) int { return cmp.Compare(first.rank, second.rank) })
	isSeen := map[string]bool{string(parsed.EncodeRows(parsed.Rows)): true}
	return slices.DeleteFunc(m.mutations, func(mutation Mutation) bool {
		wasSeen := isSeen[string(mutation.Reply)]
		isSeen[string(mutation.Reply)] = true
		return wasSeen
	})
}

var getIntegerPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`-?\b[0-9]{1,15}\b`) })

// ListNumberChanges returns copies of the reply in which one of its first numbers is one less or one more.
func (f Format) ListNumberChanges(reply []byte) (changed [][]byte) {
	const maxChangeCount = 6
	for _, mutation := range f.ListMutations(reply, nil) {
		if mutation.isIncrement && len(changed) < maxChangeCount {
			changed = append(changed, mutation.Reply)
		}
	}
	return changed
}

// addMutation prefers a field that the dictionary names.
func (m *mutator) addMutation(rank int, field, old string, reply []byte) {
	if field != "" && !slices.Contains(m.words, field) {
		rank = 2*rank + 2
	}
	m.mutations = append(m.mutations, Mutation{Reply: reply, Field: field, Old: old, IsAddition: old == "null" || old == missingValue, rank: rank})
}

func (m *mutator) mutateRows(parsed *protocol.ReplyTable) {
	isSingleCell := len(parsed.Rows) == 1 && len(parsed.Columns) == 0
	newRow := func(value string) [][]byte {
		return slices.Repeat([][]byte{[]byte(value)}, max(len(parsed.Columns), 1))
	}
	for _, rows := range listResizedLists(parsed.Rows, newRow("1"), func(row [][]byte, suffix string) [][]byte {
		return append([][]byte{append(slices.Clip(row[0]), suffix...)}, row[1:]...)
	}) {
		m.addMutation(0, "", map[bool]string{true: missingValue}[len(parsed.Rows) == 0], parsed.EncodeRows(rows))
	}
	for index, word := range m.words {
		if !isSingleCell {
			m.addMutation(index+1, "", "", parsed.EncodeRows(append(slices.Clip(parsed.Rows), newRow(word))))
		}
	}
	for index, number := range m.numbers {
		if len(parsed.Rows) == 0 {
			m.addMutation(index+1, "", "", parsed.EncodeRows([][][]byte{newRow(strconv.FormatInt(number, 10))}))
		}
	}
}

// listResizedLists returns the list emptied, shortened, lengthened and reversed. newVariant returns a distinct copy of an element.
func listResizedLists[T any](list []T, filler T, newVariant func(element T, suffix string) T) (lists [][]T) {
	const maxAddedCount = 3
	if len(list) == 0 {
		return [][]T{{filler}}
	}
	lists = append(lists, []T{})
	for index := max(len(list)-maxRemovalCount, 0); index < len(list); index++ {
		lists = append(lists, slices.Delete(slices.Clone(list), index, index+1))
	}
	longer := slices.Clone(list)
	for count := range maxAddedCount {
		longer = append(slices.Clip(longer), newVariant(list[len(list)-1], strconv.Itoa(count)))
		lists = append(lists, longer)
	}
	reversed := slices.Clone(list)
	slices.Reverse(reversed)
	return append(lists, reversed)
}

func (m *mutator) mutateCell(field string, cell []byte, encode func([]byte) []byte) {
	if cell == nil {
		m.addMutation(0, field, "null", encode([]byte("1")))
		m.mutateText(field, "", func(text string) []byte { return encode([]byte(text)) })
		return
	}
	switch parsed := parseJSON(cell).(type) {
	case nil, json.Number:
		m.mutateText(field, string(cell), func(text string) []byte { return encode([]byte(text)) })
	default:
		m.mutateJSON(field, parsed, func(changed any) []byte { return encode(copyIndentation(cell, copySpacing(cell, formatJSON(changed)))) })
	}
}

func (m *mutator) mutateJSON(field string, value any, encode func(any) []byte) {
	if m.leafCount++; m.leafCount > maxLeafCount {
		return
	}
	switch value := value.(type) {
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			m.mutateJSON(name, value[name], func(changed any) []byte { return encode(withMember(value, name, changed)) })
		}
		for index, word := range m.words {
			if _, isPresent := value[word]; !isPresent {
				m.addMutation(index+1, word, missingValue, encode(withMember(value, word, "1")))
			}
		}
	case []any:
		for _, list := range listResizedLists(value, "1", func(element any, suffix string) any {
			if text, isText := element.(string); isText {
				return text + suffix
			}
			return element
		}) {
			m.addMutation(0, field, map[bool]string{true: missingValue}[len(value) == 0], encode(list))
		}
		for index, word := range m.words {
			m.addMutation(index+1, field, "", encode(append(slices.Clip(value), word)))
		}
		for index, element := range value {
			m.mutateJSON(field, element, func(changed any) []byte { return encode(slices.Replace(slices.Clone(value), index, index+1, changed)) })
		}
	case bool:
		m.addMutation(0, field, strconv.FormatBool(value), encode(!value))
	case nil:
		for _, other := range []any{"1", 1, map[string]any{}, []any{}} {
			m.addMutation(0, field, "null", encode(other))
		}
	case json.Number:
		m.mutateText(field, value.String(), func(text string) []byte { return encode(cmp.Or(parseJSON([]byte(text)), any(text))) })
	case string:
		m.mutateText(field, value, func(text string) []byte { return encode(text) })
		m.addMutation(1, field, value, encode(nil))
	}
}

func withMember(object map[string]any, name string, value any) map[string]any {
	changed := maps.Clone(object)
	changed[name] = value
	return changed
}

// mutateText changes the numbers of a text, its last word, and its lines. The end of its last line stays, since it may be a prompt.
func (m *mutator) mutateText(field, text string, encode func(string) []byte) {
	const maxNumberCount, maxLineCount = 3, 8
	if m.leafCount++; m.leafCount > maxLeafCount {
		return
	}
	for _, span := range getIntegerPattern().FindAllStringIndex(text, maxNumberCount) {
		number, _ := strconv.ParseInt(text[span[0]:span[1]], 10, 64) // the pattern bounds it
		for index, other := range slices.Concat([]int64{number - 1, number + 1}, m.numbers, []int64{0, 1000*number + 1}) {
			m.addMutation(max(index-1, 0), field, text[span[0]:span[1]], encode(text[:span[0]]+strconv.FormatInt(other, 10)+text[span[1]:]))
			m.mutations[len(m.mutations)-1].isIncrement = index < 2
		}
	}
	trimmed := strings.TrimRight(text, "\r\n")
	if _, err := strconv.ParseInt(trimmed, 10, 64); err == nil {
		return
	}
	end := text[len(trimmed):]
	if opposite, isFlag := map[string]string{"t": "f", "f": "t"}[text]; isFlag {
		m.addMutation(0, field, text, encode(opposite))
	}
	lines := slices.Collect(strings.Lines(text))
	for index := max(len(lines)-maxLineCount, 0); index < len(lines) && len(lines) > 1; index++ {
		m.addMutation(1, field, strings.TrimSpace(lines[index]), encode(strings.Join(slices.Delete(slices.Clone(lines), index, index+1), "")))
	}
	replacements := slices.Concat([]string{"1"}, m.words)
	for index, word := range replacements {
		if len(lines) > 1 {
			m.addMutation(index, field, "", encode(strings.Join(slices.Insert(slices.Clone(lines), 1, word+"\n"), "")))
			continue
		}
		m.addMutation(index, field, trimmed, encode(word+end))
		if start := strings.LastIndexAny(trimmed, " =:,") + 1; start > 0 {
			m.addMutation(index+1, field, trimmed[start:], encode(trimmed[:start]+word+end))
		}
	}
	for index, number := range m.numbers {
		m.addMutation(index+1, field, trimmed, encode(strconv.FormatInt(number, 10)+end))
	}
}
