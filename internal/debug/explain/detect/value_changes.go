package detect

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strconv"
)

// applyChange returns target with the difference between before and after, as in a three-way merge. The values are
// numbers, JSON, or lists with one separator, and an empty one is absent. It returns nil for any others.
func applyChange(target, before, after []byte) []byte {
	if merged := applyJSONChange(target, before, after); merged != nil {
		return merged
	}
	for _, separator := range [][]byte{[]byte("\n"), []byte(","), []byte(" ")} {
		hasSeparator := func(text []byte) bool { return bytes.Contains(bytes.TrimSpace(text), separator) }
		if !hasSeparator(target) && !hasSeparator(before) && !hasSeparator(after) {
			continue
		}
		splitList := func(text []byte) [][]byte {
			return slices.DeleteFunc(bytes.Split(bytes.TrimSpace(text), separator), func(part []byte) bool {
				return len(part) == 0
			})
		}
		elements := applyListChange(splitList(target), splitList(before), splitList(after))
		return slices.Concat(bytes.Join(elements, separator), getTrailingSpace(target))
	}
	return nil
}

func getTrailingSpace(text []byte) []byte { return text[len(bytes.TrimRight(text, " \r\n")):] }

func applyJSONChange(target, before, after []byte) []byte {
	var values [3]any
	for index, text := range [][]byte{target, before, after} {
		decoder := json.NewDecoder(bytes.NewReader(text))
		if decoder.UseNumber(); len(text) > 0 && (!json.Valid(text) || decoder.Decode(&values[index]) != nil) {
			return nil
		}
	}
	switch values[0].(type) {
	case map[string]any, []any, json.Number:
		text, _ := json.Marshal(applyValueChange(values[0], values[1], values[2])) // it was decoded from JSON
		return slices.Concat(text, getTrailingSpace(target))
	default:
		return nil
	}
}

// applyValueChange takes decoded JSON, in which nil stands for an absent value.
func applyValueChange(target, before, after any) any {
	if reflect.DeepEqual(before, after) {
		return target
	}
	switch target := target.(type) {
	case map[string]any:
		previous, _ := before.(map[string]any)
		next, _ := after.(map[string]any)
		merged := maps.Clone(target)
		for name := range previous {
			if _, isKept := next[name]; !isKept {
				delete(merged, name)
			}
		}
		for name, member := range next {
			if earlier, existed := previous[name]; !existed || !reflect.DeepEqual(earlier, member) {
				merged[name] = applyValueChange(target[name], earlier, member)
			}
		}
		return merged
	case []any:
		previous, _ := before.([]any)
		next, _ := after.([]any)
		return applyListChange(target, previous, next)
	case json.Number:
		current, isInteger := convertToInteger(target)
		previous, isPreviousInteger := convertToInteger(before)
		if next, isNextInteger := convertToInteger(after); isInteger && isPreviousInteger && isNextInteger {
			return json.Number(strconv.FormatInt(current+next-previous, 10))
		}
	}
	return after
}

// convertToInteger counts an absent value as 0.
func convertToInteger(value any) (_ int64, isInteger bool) {
	number, _ := value.(json.Number)
	integer, err := number.Int64()
	return integer, err == nil || value == nil
}

// applyListChange removes from target the elements that after has lost, and appends those that it has gained.
func applyListChange[T any](target, before, after []T) []T {
	encodeElement := func(element T) string {
		text, _ := json.Marshal(element) // it was decoded from JSON, or is bytes
		return string(text)
	}
	surplusCounts := map[string]int{}
	for _, element := range after {
		surplusCounts[encodeElement(element)]++
	}
	for _, element := range before {
		surplusCounts[encodeElement(element)]--
	}
	merged, presentCounts := []T{}, map[string]int{}
	for _, element := range target {
		if key := encodeElement(element); surplusCounts[key] < 0 {
			surplusCounts[key]++
		} else {
			merged, presentCounts[key] = append(merged, element), presentCounts[key]+1
		}
	}
	for _, element := range after {
		key := encodeElement(element)
		if presentCounts[key]--; presentCounts[key] < 0 && surplusCounts[key] > 0 {
			merged, surplusCounts[key] = append(merged, element), surplusCounts[key]-1
		}
	}
	return merged
}
