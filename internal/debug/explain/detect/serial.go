package detect

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"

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
		restored := d.computeRestoredValue(found, read)
		if restored != nil {
			found.AddAlternative(read, finding.Alternative{Value: restored, Restored: write})
		}
		// These restore all lost updates of the key, of which the failure may need several.
		for _, joint := range [][]byte{d.sumIncrements(writes), mergeValues(writes)} {
			if base, lost := d.findLostChange(found); joint != nil {
				found.AddAlternative(read, finding.Alternative{Value: joint, Restored: write,
					Control: applyChange(joint, lost, base), IsJoint: restored != nil && !isSameValue(joint, restored)})
			}
		}
		// The lost write may have appended to a text, which later writes have extended too.
		base := d.FindPreviousValue(found.Lost).Bytes
		if suffix, isExtension := bytes.CutPrefix(found.Lost.Value.Bytes, base); isExtension && len(base) > 0 && len(writes) > 0 {
			found.AddAlternative(read,
				finding.Alternative{Value: slices.Concat(writes[len(writes)-1].Value.Bytes, suffix), Restored: write})
		}
	}
	found.AddAlternative(read, finding.Alternative{Undone: write, IsExact: found.Kind == finding.WriteCycle,
		Control: d.FindReplacedValue(write, read)})
	if found.Lost != nil && !graph.MayOverlap(found.Lost, write) && graph.MayOverlap(found.Lost, read) {
		found.AddAlternative(read, finding.Alternative{Undone: found.Lost})
	}
	return found
}

// isSameValue reports whether first and second have the same tokens, in any order.
func isSameValue(first, second []byte) bool {
	return slices.Equal(slices.Sorted(slices.Values(graph.ListTokens(first))),
		slices.Sorted(slices.Values(graph.ListTokens(second))))
}

// FindReplacedValue returns the value that write has stored, if later writes have replaced that by the one of read.
// Otherwise it returns nil.
func (d *Detector) FindReplacedValue(write, read *graph.Operation) []byte {
	final := d.FindFinalWrite(write)
	if final.Target != read.Target || read.IsWide() || final.Value.State != protocol.StateKnown ||
		read.Value.State != protocol.StateKnown ||
		final.IsCumulative() || final.Position > read.Position || read.HasObserved(final) {
		return nil
	}
	return final.Value.Bytes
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
