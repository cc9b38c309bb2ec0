package detect

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// AddSerialAlternatives adds what a read would have seen if the cycle that ends in write had not happened.
func (d *Detector) AddSerialAlternatives(found *finding.Finding, read, write *graph.Operation) *finding.Finding {
	if found.Kind == finding.LostUpdate {
		before, _ := d.SplitAtState(d.ListVersions(read), read)
		writes := slices.DeleteFunc(slices.Clone(before), func(other *graph.Operation) bool {
			return !other.IsWrite() || other.Target != write.Target
		})
		if sum := d.sumIncrements(writes); sum != nil {
			found.AddAlternative(read, finding.Alternative{Value: sum, Restored: write})
		}
		if merged := mergeValues(writes); merged != nil {
			found.AddAlternative(read, finding.Alternative{Value: merged, Restored: write})
		}
		if list := d.restoreAdditions(writes); list != nil {
			found.AddAlternative(read, finding.Alternative{Value: list, Restored: write})
		}
	}
	found.AddAlternative(read, finding.Alternative{Undone: write, IsExact: found.Kind == finding.WriteCycle})
	if found.Lost != nil && !graph.MayOverlap(found.Lost, write) && graph.MayOverlap(found.Lost, read) {
		found.AddAlternative(read, finding.Alternative{Undone: found.Lost})
	}
	return found
}

// sumIncrements returns the result of applying each write's difference from its own read, or nil unless the values are integers.
func (d *Detector) sumIncrements(writes []*graph.Operation) []byte {
	var sum int64
	for index, write := range writes {
		value, err := strconv.ParseInt(string(bytes.TrimSpace(write.Value.Bytes)), 10, 64)
		if write.IsFile && len(write.Value.Bytes) == 0 {
			continue
		} else if err != nil {
			return nil
		}
		before, _ := d.ListNeighbors(write)
		read, _ := d.FindOwnPrevious(write, before)
		if read == nil || !read.IsRead() || index == 0 {
			sum = value
			continue
		}
		base, _ := strconv.ParseInt(string(bytes.TrimSpace(read.Value.Bytes)), 10, 64) // an absent key counts as 0
		sum += value - base
	}
	return strconv.AppendInt(nil, sum, 10)
}

// mergeValues returns the union of the JSON objects or lists that were written, or nil.
func mergeValues(writes []*graph.Operation) []byte {
	var merged any
	for _, write := range writes {
		var value any
		if json.Unmarshal(write.Value.Bytes, &value) == nil {
			merged = mergeJSON(merged, value)
		}
	}
	if kind := reflect.ValueOf(merged).Kind(); kind != reflect.Map && kind != reflect.Slice {
		return nil
	}
	text, _ := json.Marshal(merged) // it was decoded from JSON
	return text
}

func mergeJSON(earlier, later any) any {
	switch earlier := earlier.(type) {
	case map[string]any:
		if members, isObject := later.(map[string]any); isObject {
			for name, member := range members {
				earlier[name] = mergeJSON(earlier[name], member)
			}
			return earlier
		}
	case []any:
		if elements, isList := later.([]any); isList {
			return append(earlier, slices.DeleteFunc(elements, func(element any) bool {
				return slices.ContainsFunc(earlier, func(known any) bool { return reflect.DeepEqual(known, element) })
			})...)
		}
	}
	return later
}

// FindPreviousValue returns what the footprint of a write held before it.
func (d *Detector) FindPreviousValue(write *graph.Operation) protocol.Value {
	if write.Previous.State == protocol.StateKnown || write.Previous.State == protocol.StateAbsent {
		return write.Previous
	}
	before, _ := d.ListNeighbors(write)
	previous := graph.FindLast(before, func(other *graph.Operation) bool {
		isOwnTruncation := write.IsContinuationOf(other) && d.IsSameActor(other.Request, write.Request)
		return other.Target == write.Target && (other.IsWrite() || other.IsRead()) && !isOwnTruncation &&
			(other.Value.State == protocol.StateKnown || other.Value.State == protocol.StateAbsent)
	})
	if previous == nil {
		return protocol.Value{}
	}
	return previous.Value
}

// listAdditions returns the tokens that write added to the value which its actor had read, each with the character before it.
func (d *Detector) listAdditions(write *graph.Operation) (additions []string) {
	before, _ := d.ListNeighbors(write)
	read, _ := d.FindOwnPrevious(write, before)
	if read == nil || !read.IsRead() {
		return nil
	}
	value := "," + string(write.Value.Bytes)
	for _, token := range graph.ListTokens(write.Value.Bytes) {
		if !graph.ContainsWord(string(read.Value.Bytes), token) {
			offset := strings.LastIndex(value, token)
			additions = append(additions, value[offset-1:offset+len(token)])
		}
	}
	return additions
}

// restoreAdditions returns the text of the last of writes with the additions of the others that it lacks, or nil if it lacks none.
func (d *Detector) restoreAdditions(writes []*graph.Operation) []byte {
	if len(writes) == 0 {
		return nil
	}
	last := string(writes[len(writes)-1].Value.Bytes)
	restored := last
	for _, write := range writes[max(len(writes)-graph.MaxObservationCount, 0):] {
		for _, addition := range d.listAdditions(write) {
			if !graph.ContainsWord(restored, addition[1:]) {
				restored += addition
			}
		}
	}
	if restored == last {
		return nil
	}
	return []byte(restored)
}

// selectLostUpdate keeps one of the lost updates among the findings of a read: one that lost a word of the script's message, or else
// the latest.
func (d *FailureDetector) selectLostUpdate(findings []*finding.Finding) []*finding.Finding {
	var selected *finding.Finding
	for _, found := range findings {
		if found.Kind != finding.LostUpdate || found.Final == nil {
			continue
		}
		selected = cmp.Or(selected, found)
		if slices.ContainsFunc(d.listAdditions(found.Lost), func(addition string) bool {
			return graph.ContainsWord(d.Failure.Summary, addition[1:]) && !graph.ContainsWord(string(found.Final.Value.Bytes), addition[1:])
		}) {
			selected = found
			found.AddEvidence(finding.QuotedInMessage)
			break
		}
	}
	return slices.DeleteFunc(findings, func(found *finding.Finding) bool {
		return found.Kind == finding.LostUpdate && found.Final != nil && found != selected
	})
}
