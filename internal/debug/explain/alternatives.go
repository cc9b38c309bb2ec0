package explain

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/event"
	"reprise/internal/replay/counterfactual"
	"reprise/internal/replay/counterfactual/reply"
)

// alternative is what an operation would have seen in another order.
type alternative struct {
	// restored is an operation whose value it would have seen, and undone a write that it would not have seen.
	restored, undone *operation
	// additions, if there are any, are writes whose rows or elements it would all have returned.
	additions []*operation
	// value, if not nil, is the value itself.
	value []byte
	// isSuccess stands for a reply that accepts the request.
	isSuccess bool
	// isSwap means that the values of restored and undone change places.
	isSwap bool
	// repetitions are later requests of the same process that would have had the same reply.
	repetitions []*request
	// isExact means that it is the result of the other order, and not merely a value that occurred. Only then does an unchanged failure refute the finding.
	isExact bool
}

// addSerialAlternatives adds what a read would have seen if the cycle that ends in write had not happened.
func (g *conflictGraph) addSerialAlternatives(found *finding, read, write *operation) *finding {
	if found.kind == LostUpdate {
		before, _ := g.splitAtState(g.listVersions(read), read)
		writes := slices.DeleteFunc(slices.Clone(before), func(other *operation) bool { return !other.isWrite() || other.target != write.target })
		if sum := g.sumIncrements(writes); sum != nil {
			found.addAlternative(read, alternative{value: sum, restored: write})
		}
		if merged := mergeValues(writes); merged != nil {
			found.addAlternative(read, alternative{value: merged, restored: write})
		}
		// The lost write may have appended to a text, which later writes have extended too.
		base := g.findPreviousValue(found.lost).Bytes
		if suffix, isExtension := bytes.CutPrefix(found.lost.Value.Bytes, base); isExtension && len(base) > 0 && len(writes) > 0 {
			found.addAlternative(read, alternative{value: slices.Concat(writes[len(writes)-1].Value.Bytes, suffix), restored: write})
		}
	}
	found.addAlternative(read, alternative{undone: write, isExact: found.kind == WriteCycle})
	if found.lost != nil && !mayOverlap(found.lost, write) && mayOverlap(found.lost, read) {
		found.addAlternative(read, alternative{undone: found.lost})
	}
	return found
}

// sumIncrements returns the result of applying each write's difference from its own read, or nil unless the values are integers.
func (g *conflictGraph) sumIncrements(writes []*operation) []byte {
	var sum int64
	for index, write := range writes {
		value, err := strconv.ParseInt(string(bytes.TrimSpace(write.Value.Bytes)), 10, 64)
		if write.isFile && len(write.Value.Bytes) == 0 {
			continue
		} else if err != nil {
			return nil
		}
		before, _ := g.listNeighbors(write)
		read, _ := g.findOwnPrevious(write, before)
		if read == nil || !read.isRead() || index == 0 {
			sum = value
			continue
		}
		base, _ := strconv.ParseInt(string(bytes.TrimSpace(read.Value.Bytes)), 10, 64) // an absent key counts as 0
		sum += value - base
	}
	return strconv.AppendInt(nil, sum, 10)
}

// mergeValues returns the union of the JSON objects or lists that were written, or nil.
func mergeValues(writes []*operation) []byte {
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

// findPreviousValue returns what the footprint of a write held before it.
func (g *conflictGraph) findPreviousValue(write *operation) protocol.Value {
	if write.Previous.State == protocol.StateKnown || write.Previous.State == protocol.StateAbsent {
		return write.Previous
	}
	before, _ := g.listNeighbors(write)
	previous := findLast(before, func(other *operation) bool {
		isOwnTruncation := write.isContinuationOf(other) && g.isSameActor(other.request, write.request)
		return other.target == write.target && (other.isWrite() || other.isRead()) && !isOwnTruncation && (other.Value.State == protocol.StateKnown || other.Value.State == protocol.StateAbsent)
	})
	if previous == nil {
		return protocol.Value{}
	}
	return previous.Value
}

// listChanges returns the ways to make an operation see an alternative. The first is the most faithful.
func (g *conflictGraph) listChanges(subject *operation, other alternative) (changes []counterfactual.Changes) {
	if subject.isFile {
		return g.listFileChanges(subject, other)
	}
	replies := g.listReplies(subject, other)
	// A peer may return the bytes that it was given, or indent every document.
	for _, rewritten := range replies {
		if len(rewritten) > 0 && !other.isSuccess {
			replies = append(replies, reply.FindFormat(subject.protocolName).CopyIndentation(subject.received, rewritten))
		}
	}
	for _, rewritten := range replies {
		if len(rewritten) > 0 && !bytes.Equal(rewritten, subject.received) && (other.isSuccess || len(rewritten) == len(subject.received) || !g.hasUnknownFraming(subject.request)) &&
			!subject.isEncrypted && (subject.received != nil || subject.replyAccess == 0) {
			change := newReplyChange(subject.request, subject.received, rewritten)
			for _, repetition := range other.repetitions {
				change.Streams = append(change.Streams, newReplyChange(repetition, repetition.received, rewritten).Streams...)
			}
			changes = append(changes, change)
		}
	}
	// Any framing allows a value of the same size.
	if value := g.getAlternativeValue(other); subject.received == nil && !subject.isEncrypted && len(value.Bytes) > 0 && len(value.Bytes) == len(subject.Value.Bytes) {
		changes = append(changes, newReplyChange(subject.request, subject.Value.Bytes, value.Bytes))
	}
	return changes
}

// hasUnknownFraming reports whether a reply is binary and has no format, so that one of another size would be invalid.
func (g *conflictGraph) hasUnknownFraming(subject *request) bool {
	return !reply.HasFormat(subject.protocolName) && bytes.IndexByte(subject.received, 0) >= 0 && !bytes.Contains(subject.received, []byte("\r\x00"))
}

func newReplyChange(subject *request, old, replacement []byte) counterfactual.Changes {
	return counterfactual.Changes{Streams: []counterfactual.StreamChange{{Access: subject.access, Old: old, New: replacement}}}
}

func (g *conflictGraph) getAlternativeValue(other alternative) protocol.Value {
	switch {
	case other.value != nil:
		return protocol.NewValue(other.value)
	case other.restored != nil:
		return other.restored.Value
	case other.undone != nil:
		return g.findPreviousValue(other.undone)
	default:
		return protocol.Value{}
	}
}

func (g *conflictGraph) listFileChanges(subject *operation, other alternative) []counterfactual.Changes {
	value := g.getAlternativeValue(other)
	switch {
	case subject.isLink, g.isDatabaseFile(subject):
		return nil
	case other.isSuccess:
		return []counterfactual.Changes{{SucceededAccesses: []uint64{subject.access}}}
	case subject.IsWide(): // a listing
		write := cmp.Or(other.restored, other.undone)
		return []counterfactual.Changes{{Files: []counterfactual.FileChange{{Path: write.target, Content: value.Bytes, IsAbsent: (other.restored == nil) != (write.Kind == protocol.KindDelete)}}}}
	case other.isSwap:
		value = protocol.NewValue(reply.FindFormat("").SwapValues(subject.Value.Bytes, other.restored.Value.Bytes, other.undone.Value.Bytes))
	case subject.Value.State == protocol.StateAbsent && subject.hasPathEffect(event.FileRemove):
		return []counterfactual.Changes{{SucceededAccesses: []uint64{subject.access}}}
	case other.value != nil:
	case other.restored != nil && other.restored.Kind == protocol.KindAppend:
		value = protocol.NewValue(slices.Concat(subject.Value.Bytes, value.Bytes))
	case other.restored == nil && other.undone.Kind == protocol.KindAppend:
		value = protocol.NewValue(bytes.Replace(subject.Value.Bytes, other.undone.Value.Bytes, nil, 1))
	case value.State == protocol.StateUnknown && subject.Value.State == protocol.StateExists:
		value.State = protocol.StateAbsent
	case value.State != protocol.StateKnown && value.State != protocol.StateAbsent && subject.Value.State != protocol.StateAbsent:
		return nil
	}
	return []counterfactual.Changes{{Files: []counterfactual.FileChange{{Path: subject.target, Content: value.Bytes, IsAbsent: value.State == protocol.StateAbsent}}}}
}

// listReplies returns candidates for the bytes of the reply with an alternative. Some may be nil.
func (g *conflictGraph) listReplies(subject *operation, other alternative) [][]byte {
	format := reply.FindFormat(subject.protocolName)
	if other.isSuccess {
		if other.restored != nil { // what the holder of a lock got
			return [][]byte{other.restored.received}
		}
		replies := [][]byte{g.findReply(subject.channelID, subject.sent), format.NewSuccess(subject.sent, subject.received)}
		if !subject.isFailed() && subject.replyAccess != 0 { // a function such as pg_try_advisory_lock
			replies = append(replies, format.ReplaceValue(subject.received, "", []byte("f"), []byte("t")), format.ReplaceValue(subject.received, "", []byte("0"), []byte("1")))
		}
		return append(replies, g.findSimilarReply(subject.request))
	}
	if edited := subject.received; len(other.additions) > 0 {
		for _, write := range other.additions {
			edited = format.AddValue(edited, listFieldValues(write, write.Value))
		}
		return [][]byte{edited}
	}
	if other.isSwap {
		return [][]byte{format.SwapValues(subject.received, other.restored.Value.Bytes, other.undone.Value.Bytes)}
	}
	var replies [][]byte
	if other.value == nil {
		replies = append(replies, g.findRecordedReply(subject, other))
	}
	if subject.isAggregate() {
		return append(replies, format.ListNumberChanges(subject.received)...)
	}
	write, value := other.restored, g.getAlternativeValue(other)
	if write == nil {
		write = other.undone
	}
	// The value that the reply has: that of the operation, of its field, or of the write that it saw.
	old := subject.Value
	if keyed := findFirst(subject.operations, func(own *operation) bool { return own.target == write.target && !own.isGuessed }); keyed != nil {
		old = keyed.Value
	} else if other.undone != nil && old.State != protocol.StateAbsent {
		old = other.undone.Value
	} else if previous := g.findPreviousValue(write); previous.State == protocol.StateKnown && subject.isGuessed && !bytes.Equal(previous.Bytes, value.Bytes) {
		old = previous
	}
	if old.State == protocol.StateUnknown && !subject.IsWide() { // a value that the decoder does not compare, such as jsonb
		old = g.findPreviousValue(subject)
	}
	switch {
	case write.Kind == protocol.KindCounter && other.value == nil:
		if number, err := strconv.ParseInt(string(old.Bytes), 10, 64); err == nil && write.Delta != 0 {
			number += map[bool]int64{true: write.Delta, false: -write.Delta}[other.restored != nil]
			replies = append(replies, replaceValue(format, subject, write, old.Bytes, strconv.AppendInt(nil, number, 10)))
		}
	case value.State == protocol.StateKnown && old.State == protocol.StateKnown && (!subject.IsWide() || !write.isInsert()):
		replies = append(replies, replaceValue(format, subject, write, old.Bytes, value.Bytes))
	case other.restored != nil && value.State != protocol.StateAbsent:
		replies = append(replies, format.AddValue(subject.received, listFieldValues(write, value)))
	case other.restored == nil && write.Kind == protocol.KindDelete:
		replies = append(replies, format.AddValue(subject.received, listFieldValues(write, value)))
	case subject.IsWide() || len(subject.Field) == 0 && len(write.Field) > 0 && write.KeyColumns == "" || write.Kind == protocol.KindPush:
		values := slices.Collect(maps.Values(listFieldValues(write, write.Value)))
		replies = append(replies, format.RemoveValue(subject.received, append(values, write.Key)...))
	default:
		replies = append(replies, format.RemoveValue(subject.received))
	}
	if subject.KeyColumns != write.KeyColumns || subject.IsWide() { // a row may enter or leave the result of a condition
		values := listFieldValues(write, write.Value)
		if other.restored != nil || !write.isInsert() && !g.onlyAddsRows(write) {
			replies = append(replies, format.AddValue(subject.received, values))
		}
		replies = append(replies, format.RemoveValue(subject.received, slices.Collect(maps.Values(values))...))
	}
	if subject.isBlocking && other.restored != nil && other.restored.Kind == protocol.KindPop {
		replies = append(replies, other.restored.received)
	}
	return replies
}

// replaceValue returns the reply to read with replacement for the value old of the footprint of write. It returns nil if that value occurs several times and nothing identifies one.
func replaceValue(format reply.Format, read, write *operation, old, replacement []byte) (edited []byte) {
	candidates := format.ListReplacements(read.received, string(write.Field), old, replacement)
	equalReads := slices.DeleteFunc(slices.Clone(read.operations), func(own *operation) bool {
		return !own.isRead() || !bytes.Equal(own.Value.Bytes, old) || own.KeyColumns != "" && !bytes.Equal(own.Field, write.Field)
	})
	if len(candidates) == 1 {
		return candidates[0].Encode()
	} else if index := slices.IndexFunc(equalReads, func(own *operation) bool { return own.target == write.target }); index >= 0 && len(equalReads) == len(candidates) && (len(write.Field) == 0 || write.KeyColumns != "") {
		return candidates[index].Encode()
	}
	// Otherwise it is the value that most closely follows every word of its name that the reply has.
	names := slices.DeleteFunc(listTokens(slices.Concat(write.Key, []byte(" "), write.Field)), func(name string) bool { return findLastWord(getBody(read.received), name) < 0 })
	bestDistance := math.MaxInt
	for _, candidate := range candidates {
		distance := 0
		for _, name := range names {
			if offset := findLastWord(candidate.Context, name); offset >= 0 {
				distance += len(candidate.Context) - offset
			} else {
				distance += len(read.received)
			}
		}
		if len(names) > 0 && distance < bestDistance {
			edited, bestDistance = candidate.Encode(), distance
		}
	}
	return edited
}

// findLastWord returns the offset of the last occurrence of word that containsWord accepts, or -1.
func findLastWord(text []byte, word string) int {
	for offset := len(text); ; {
		offset = bytes.LastIndex(text[:offset], []byte(word))
		if end := offset + len(word); offset < 0 || (offset == 0 || !isWordByte(text[offset-1])) && (end == len(text) || !isWordByte(text[end])) {
			return offset
		}
	}
}

// isFaithful reports whether a reply can be rewritten to just what the peer would have sent. Where a row goes in a list, how it changes a sum,
// or which bytes hold a value that was not decoded, is not known.
func isFaithful(read *operation) bool {
	return !read.IsWide() && !read.isAggregate() && (!read.isRead() || read.Value.State != protocol.StateUnknown)
}

// listFieldValues returns what a request says of the key of one of its operations, which has value.
func listFieldValues(subject *operation, value protocol.Value) map[string][]byte {
	values := map[string][]byte{}
	for _, own := range subject.operations {
		if bytes.Equal(own.Key, subject.Key) && bytes.Equal(own.Namespace, subject.Namespace) {
			for _, constraint := range own.Constraints {
				if len(constraint.Values) == 1 {
					values[constraint.Column] = constraint.Values[0]
				}
			}
			if own.Value.State == protocol.StateKnown {
				values[string(own.Field)] = own.Value.Bytes
			}
		}
	}
	if value.State == protocol.StateKnown {
		values[string(subject.Field)] = value.Bytes
	} else if len(values) == 0 {
		values[""] = []byte("1")
	}
	return values
}

// findRecordedReply returns the reply that an equal request got in the state of an alternative, or nil.
func (g *conflictGraph) findRecordedReply(subject *operation, other alternative) []byte {
	var candidates []*operation
	if other.restored != nil {
		_, candidates = g.splitAt(g.listOverlapping(subject), other.restored.position-1)
	} else {
		before, _ := g.splitAt(g.listOverlapping(subject), other.undone.position)
		candidates = slices.Clone(before)
		slices.Reverse(candidates)
	}
	for _, candidate := range candidates {
		if candidate.isWrite() && (other.restored == nil || candidate.request != other.restored.request) {
			break
		} else if candidate.request != subject.request && bytes.Equal(candidate.sent, subject.sent) && !candidate.isFailed() {
			return candidate.received
		}
	}
	return nil
}

// findReply returns the last successful reply of a component to a request with exactly these bytes, or nil.
func (g *conflictGraph) findReply(channelID uint64, sent []byte) []byte {
	for _, donor := range slices.Backward(g.requests) {
		if donor.channelID == channelID && len(sent) > 0 && bytes.Equal(donor.sent, sent) && donor.outcome == protocol.OutcomeAcknowledged && !donor.isFailed() &&
			!slices.ContainsFunc(donor.operations, (*operation).isRejected) {
			return donor.received
		}
	}
	return nil
}

// findSimilarReply returns the last successful reply to a request that differs from subject in its values, or nil.
func (g *conflictGraph) findSimilarReply(subject *request) []byte {
	var toOtherChange []byte // a command line answers most changes alike
	for _, donor := range slices.Backward(g.requests) {
		switch {
		case donor.channelID != subject.channelID || donor.outcome != protocol.OutcomeAcknowledged || donor.isFailed() || slices.ContainsFunc(donor.operations, (*operation).isRejected):
		case donor != subject && len(subject.sent) > 0 && counterfactual.IsSimilar(donor.sent, subject.sent):
			return donor.received
		case donor.isOpaque && donor.hasMutation() && toOtherChange == nil:
			toOtherChange = donor.received
		}
	}
	return toOtherChange
}

// answerRequest is the counterfactual.Trial.Respond of a graph.
func (g *conflictGraph) answerRequest(peerAddress string, sent []byte) []byte {
	index := slices.IndexFunc(g.requests, func(known *request) bool { return known.address == peerAddress && known.replyAccess != 0 })
	if index < 0 {
		return reply.FindFormat("").NewSuccess(sent, nil)
	}
	known := g.requests[index]
	if recorded := g.findReply(known.channelID, sent); recorded != nil {
		return recorded
	}
	if protocolName := known.protocolName; !known.isOpaque || !known.traits.HasAny(protocol.TraitUndecoded) {
		return reply.FindFormat(protocolName).NewSuccess(sent, nil)
	}
	return g.findSimilarReply(&request{channelID: known.channelID, sent: sent})
}

// countWritesOfActor counts the requests in which the actor of write changed the footprint of read.
func (g *conflictGraph) countWritesOfActor(read, write *operation) int {
	requests := map[*request]bool{}
	for _, other := range slices.Concat(g.listNeighbors(read)) {
		if other.isWrite() && g.isSameActor(other.request, write.request) {
			requests[other.request] = true
		}
	}
	return len(requests)
}

// isKnown reports whether the reply with an alternative can be written down. The value before the first recorded write cannot.
func (g *conflictGraph) isKnown(subject *operation, other alternative) bool {
	if other.isSuccess {
		return subject.isFile || reply.HasFormat(subject.protocolName)
	}
	write := cmp.Or(other.restored, other.undone)
	if len(subject.Field) == 0 && len(write.Field) > 0 && g.countWritesOfActor(subject, write) > 1 {
		return false // the other order moves all of those writes, and a reply is rewritten for one
	}
	if undone := other.undone; undone != nil && subject.isOpaque && len(undone.Value.Bytes) > 0 && bytes.Count(subject.received, undone.Value.Bytes) > 1 {
		return false // the position of the value is a guess
	}
	if subject.isGuessed && !slices.ContainsFunc(g.listOverlapping(subject), func(other *operation) bool { return other.isWrite() && subject.hasObserved(other) }) {
		return false // nothing shows where the reply has the value
	}
	return isFaithful(subject) && subject.KeyColumns == write.KeyColumns && (g.getAlternativeValue(other).State != protocol.StateUnknown || write.Kind == protocol.KindCounter || write.isInsert())
}
