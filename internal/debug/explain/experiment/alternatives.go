package experiment

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/event"
	"reprise/internal/replay/counterfactual"
	"reprise/internal/replay/counterfactual/reply"
)

// listChanges returns the ways to make an operation see an alternative. The first is the most faithful.
func (t *Tester) listChanges(subject *graph.Operation, other finding.Alternative) (changes []counterfactual.Changes) {
	if subject.IsFile {
		return t.listFileChanges(subject, other)
	}
	write := cmp.Or(other.Restored, other.Undone)
	replies := t.listReplies(subject, other, write == nil || subject.MayBeMovedBy(write))
	// A peer may return the bytes that it was given, or indent every document.
	for _, rewritten := range replies {
		if len(rewritten) > 0 && !other.IsSuccess {
			replies = append(replies, reply.FindFormat(subject.ProtocolName).CopyIndentation(subject.Received, rewritten))
		}
	}
	for _, rewritten := range replies {
		if len(rewritten) > 0 && !bytes.Equal(rewritten, subject.Received) &&
			(other.IsSuccess || len(rewritten) == len(subject.Received) || !t.hasUnknownFraming(subject.Request)) &&
			!subject.IsEncrypted && (subject.Received != nil || subject.ReplyAccess == 0) {
			change := newReplyChange(subject.Request, subject.Received, rewritten)
			for _, repetition := range other.Repetitions {
				change.Streams = append(change.Streams, newReplyChange(repetition, repetition.Received, rewritten).Streams...)
			}
			changes = append(changes, change)
		}
	}
	// Any framing allows a value of the same size.
	if value := t.getAlternativeValue(other); subject.Received == nil && !subject.IsEncrypted && len(value.Bytes) > 0 &&
		len(value.Bytes) == len(subject.Value.Bytes) {
		changes = append(changes, newReplyChange(subject.Request, subject.Value.Bytes, value.Bytes))
	}
	return changes
}

// hasUnknownFraming reports whether a reply is binary and has no format, so that one of another size would be invalid.
func (t *Tester) hasUnknownFraming(subject *graph.Request) bool {
	hasNUL := bytes.IndexByte(subject.Received, 0) >= 0 && !bytes.Contains(subject.Received, []byte("\r\x00"))
	return !reply.HasFormat(subject.ProtocolName) && (hasNUL || subject.IsBinary() && !graph.IsText(subject.Received))
}

// shiftsLaterReplies reports whether changed has more or fewer lines than the undecoded one-line reply to subject, and
// the connection has a further reply. The script would take a part of one reply for another.
func (t *Tester) shiftsLaterReplies(subject *graph.Request, changed []byte) bool {
	isOneLine := func(text []byte) bool { return len(text) > 0 && bytes.IndexByte(text, '\n') == len(text)-1 }
	return subject.IsUndecoded && isOneLine(subject.Received) && !isOneLine(changed) &&
		slices.ContainsFunc(t.Observations, func(later *graph.Request) bool {
			return later.Position > subject.Position && later.HasReply() &&
				t.GetRelation(later, subject) == graph.SameConnection
		})
}

func newReplyChange(subject *graph.Request, old, replacement []byte) counterfactual.Changes {
	return counterfactual.Changes{Streams: []counterfactual.StreamChange{{Access: subject.Access, Old: old, New: replacement}}}
}

func (t *Tester) getAlternativeValue(other finding.Alternative) protocol.Value {
	switch {
	case other.Value != nil:
		return protocol.NewValue(other.Value)
	case other.Restored != nil:
		return other.Restored.Value
	case other.Undone != nil:
		return t.FindPreviousValue(other.Undone)
	default:
		return protocol.Value{}
	}
}

func (t *Tester) listFileChanges(subject *graph.Operation, other finding.Alternative) []counterfactual.Changes {
	value := t.getAlternativeValue(other)
	switch {
	case subject.IsLink, t.IsDatabaseFile(subject):
		return nil
	case other.IsSuccess:
		return []counterfactual.Changes{{SucceededAccesses: []uint64{subject.Access}}}
	case subject.IsWide(): // a listing
		write := cmp.Or(other.Restored, other.Undone)
		return []counterfactual.Changes{{Files: []counterfactual.FileChange{{Path: write.Target, Content: value.Bytes,
			IsAbsent: (other.Restored == nil) != (write.Kind == protocol.KindDelete)}}}}
	case other.IsSwap:
		value = protocol.NewValue(reply.FindFormat("").SwapValues(subject.Value.Bytes, other.Restored.Value.Bytes,
			other.Undone.Value.Bytes))
	case subject.Value.State == protocol.StateAbsent && subject.HasPathEffect(event.FileRemove):
		return []counterfactual.Changes{{SucceededAccesses: []uint64{subject.Access}}}
	case other.Value != nil:
	case isFileAppend(cmp.Or(other.Restored, other.Undone)) && subject.Value.State != protocol.StateKnown &&
		subject.Value.State != protocol.StateAbsent:
		return nil // the trial would also discard the rest of the content
	case other.Restored != nil && other.Restored.Kind == protocol.KindAppend:
		value = protocol.NewValue(slices.Concat(subject.Value.Bytes, value.Bytes))
	case other.Restored == nil && other.Undone.Kind == protocol.KindAppend:
		value = protocol.NewValue(bytes.Replace(subject.Value.Bytes, other.Undone.Value.Bytes, nil, 1))
	case value.State == protocol.StateUnknown && subject.Value.State == protocol.StateExists:
		value.State = protocol.StateAbsent
	case value.State != protocol.StateKnown && value.State != protocol.StateAbsent && subject.Value.State != protocol.StateAbsent:
		return nil
	}
	return []counterfactual.Changes{{Files: []counterfactual.FileChange{{Path: subject.Target, Content: value.Bytes,
		IsAbsent: value.State == protocol.StateAbsent}}}}
}

// listReplies returns candidates for the bytes of the reply with an alternative. Some may be nil.
// Unless mayMoveRow, none of them adds or removes the row of the alternative's write.
func (t *Tester) listReplies(subject *graph.Operation, other finding.Alternative, mayMoveRow bool) [][]byte {
	format := reply.FindFormat(subject.ProtocolName)
	if other.IsSuccess {
		if other.Restored != nil { // what the holder of a lock got
			return [][]byte{other.Restored.Received}
		}
		replies := [][]byte{t.findReply(subject.ChannelID, subject.Sent), format.NewSuccess(subject.Sent, subject.Received)}
		if !subject.IsFailed() && subject.ReplyAccess != 0 { // a function such as pg_try_advisory_lock
			replies = append(replies, format.ReplaceValue(subject.Received, "", []byte("f"), []byte("t")),
				format.ReplaceValue(subject.Received, "", []byte("0"), []byte("1")))
		}
		return append(replies, t.findSimilarReply(subject.Request))
	}
	if edited := subject.Received; len(other.Additions) > 0 {
		for _, write := range other.Additions {
			edited = format.AddValue(edited, listFieldValues(write, write.Value))
		}
		return [][]byte{edited}
	}
	if other.IsSwap {
		return [][]byte{format.SwapValues(subject.Received, other.Restored.Value.Bytes, other.Undone.Value.Bytes)}
	}
	var replies [][]byte
	if other.Value == nil {
		replies = append(replies, t.findRecordedReply(subject, other))
	}
	if subject.IsAggregate() {
		return append(replies, format.ListNumberChanges(subject.Received)...)
	}
	write, value := other.Restored, t.getAlternativeValue(other)
	if write == nil {
		write = other.Undone
	}
	// The value that the reply has: that of the operation, of its field, or of the write that it saw.
	old := subject.Value
	if keyed := graph.FindFirst(subject.Operations, func(own *graph.Operation) bool {
		return own.Target == write.Target && !own.IsGuessed
	}); keyed != nil {
		old = keyed.Value
	} else if other.Undone != nil && old.State != protocol.StateAbsent {
		old = other.Undone.Value
	} else if previous := t.FindPreviousValue(write); previous.State == protocol.StateKnown && subject.IsGuessed &&
		!bytes.Equal(previous.Bytes, value.Bytes) {
		old = previous
	}
	if old.State == protocol.StateUnknown && !subject.IsWide() { // a value that the decoder does not compare, such as jsonb
		old = t.FindPreviousValue(subject)
	}
	switch {
	case write.Kind == protocol.KindCounter && other.Value == nil:
		if number, err := strconv.ParseInt(string(old.Bytes), 10, 64); err == nil && write.Delta != 0 {
			number += map[bool]int64{true: write.Delta, false: -write.Delta}[other.Restored != nil]
			replies = append(replies, replaceValue(format, subject, write, old.Bytes, strconv.AppendInt(nil, number, 10)))
		}
	case value.State == protocol.StateKnown && old.State == protocol.StateKnown && (!subject.IsWide() || !write.IsInsert()):
		replies = append(replies, replaceValue(format, subject, write, old.Bytes, value.Bytes))
	case !mayMoveRow:
	case other.Restored != nil && value.State != protocol.StateAbsent:
		replies = append(replies, format.AddValue(subject.Received, listFieldValues(write, value)))
	case other.Restored == nil && write.Kind == protocol.KindDelete:
		replies = append(replies, format.AddValue(subject.Received, t.listDeletedValues(subject, write, value)))
	case subject.IsWide() || len(subject.Field) == 0 && len(write.Field) > 0 && write.KeyColumns == "" || write.Kind == protocol.KindPush:
		values := slices.Collect(maps.Values(listFieldValues(write, write.Value)))
		replies = append(replies, format.RemoveValue(subject.Received, append(values, write.Key)...))
	case subject.ReadsSeveralItems():
		replies = append(replies, format.RemoveValue(subject.Received, listItemValues(write)...))
	default:
		replies = append(replies, format.RemoveValue(subject.Received))
	}
	if mayMoveRow && (subject.KeyColumns != write.KeyColumns || subject.IsWide()) { // a row may enter or leave the result of a condition
		values := listFieldValues(write, write.Value)
		if other.Restored != nil || !write.IsInsert() && !t.OnlyAddsRows(write) {
			replies = append(replies, format.AddValue(subject.Received, values))
		}
		replies = append(replies, format.RemoveValue(subject.Received, slices.Collect(maps.Values(values))...))
	}
	if subject.IsBlocking && other.Restored != nil && other.Restored.Kind == protocol.KindPop {
		replies = append(replies, other.Restored.Received)
	}
	return replies
}

// replaceValue returns the reply to read with replacement for the value old of the footprint of write. It returns nil if that value occurs
// several times and nothing identifies one.
func replaceValue(format reply.Format, read, write *graph.Operation, old, replacement []byte) (edited []byte) {
	candidates := format.ListReplacements(read.Received, string(write.Field), old, replacement)
	equalReads := slices.DeleteFunc(slices.Clone(read.Operations), func(own *graph.Operation) bool {
		return !own.IsRead() || !bytes.Equal(own.Value.Bytes, old) || own.KeyColumns != "" && !bytes.Equal(own.Field, write.Field)
	})
	if len(candidates) == 1 {
		return candidates[0].Encode()
	} else if index := slices.IndexFunc(equalReads, func(own *graph.Operation) bool { return own.Target == write.Target }); index >= 0 &&
		len(equalReads) == len(candidates) && (len(write.Field) == 0 || write.KeyColumns != "") {
		return candidates[index].Encode()
	}
	// Otherwise it is the value that most closely follows every word of its name that the reply has.
	names := slices.DeleteFunc(graph.ListTokens(slices.Concat(write.Key, []byte(" "), write.Field)), func(name string) bool {
		return findLastWord(graph.GetBody(read.Received), name) < 0
	})
	bestDistance := math.MaxInt
	for _, candidate := range candidates {
		distance := 0
		for _, name := range names {
			if offset := findLastWord(candidate.Context, name); offset >= 0 {
				distance += len(candidate.Context) - offset
			} else {
				distance += len(read.Received)
			}
		}
		if len(names) > 0 && distance < bestDistance {
			edited, bestDistance = candidate.Encode(), distance
		}
	}
	return edited
}

// findLastWord returns the offset of the last occurrence of word that ContainsWord accepts, or -1.
func findLastWord(text []byte, word string) int {
	for offset := len(text); ; {
		offset = bytes.LastIndex(text[:offset], []byte(word))
		if end := offset + len(word); offset < 0 ||
			(offset == 0 || !graph.IsWordByte(text[offset-1])) && (end == len(text) || !graph.IsWordByte(text[end])) {
			return offset
		}
	}
}

// listFieldValues returns what a request says of the key of one of its operations, which has value.
func listFieldValues(subject *graph.Operation, value protocol.Value) map[string][]byte {
	values := map[string][]byte{}
	for _, own := range subject.Operations {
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

// listDeletedValues is listFieldValues for deletion, which removed value from the footprint of read. If that is
// unknown, it returns the fields that had been written since the previous deletion, if any.
func (t *Tester) listDeletedValues(read, deletion *graph.Operation, value protocol.Value) map[string][]byte {
	before, _ := t.SplitAt(t.ListOverlapping(read), deletion.Position)
	fields := map[string][]byte{}
	for _, write := range before {
		switch {
		case write.Request == deletion.Request || !write.IsApplied() || !bytes.Equal(write.Key, deletion.Key):
		case write.Kind == protocol.KindDelete && len(write.Field) == 0:
			clear(fields)
		case write.Kind == protocol.KindDelete:
			delete(fields, string(write.Field))
		case write.Kind == protocol.KindWrite && len(write.Field) > 0 && write.Value.State == protocol.StateKnown:
			fields[string(write.Field)] = write.Value.Bytes
		}
	}
	if value.State == protocol.StateKnown || len(deletion.Field) > 0 || deletion.IsSQL() || len(fields) == 0 {
		return listFieldValues(deletion, value)
	}
	return fields
}

// findRecordedReply returns the reply that an equal request got in the state of an alternative, or nil.
func (t *Tester) findRecordedReply(subject *graph.Operation, other finding.Alternative) []byte {
	var candidates []*graph.Operation
	if other.Restored != nil {
		_, candidates = t.SplitAt(t.ListOverlapping(subject), other.Restored.Position-1)
	} else {
		before, _ := t.SplitAt(t.ListOverlapping(subject), other.Undone.Position)
		candidates = slices.Clone(before)
		slices.Reverse(candidates)
	}
	for _, candidate := range candidates {
		if candidate.IsWrite() && (other.Restored == nil || candidate.Request != other.Restored.Request) {
			break
		} else if candidate.Request != subject.Request && bytes.Equal(candidate.Sent, subject.Sent) && !candidate.IsFailed() {
			return candidate.Received
		}
	}
	return nil
}

// findReply returns the last successful reply of a component to a request with exactly these bytes, or nil.
func (t *Tester) findReply(channelID uint64, sent []byte) []byte {
	for _, donor := range slices.Backward(t.Requests) {
		if donor.ChannelID == channelID && len(sent) > 0 && bytes.Equal(donor.Sent, sent) &&
			donor.Outcome == protocol.OutcomeAcknowledged && !donor.IsFailed() &&
			!slices.ContainsFunc(donor.Operations, (*graph.Operation).IsRejected) {
			return donor.Received
		}
	}
	return nil
}

// findSimilarReply returns the last successful reply to a request that differs from subject in its values, or nil.
func (t *Tester) findSimilarReply(subject *graph.Request) []byte {
	var toOtherChange []byte // a command line answers most changes alike
	for _, donor := range slices.Backward(t.Requests) {
		switch {
		case donor.ChannelID != subject.ChannelID || donor.Outcome != protocol.OutcomeAcknowledged || donor.IsFailed() ||
			slices.ContainsFunc(donor.Operations, (*graph.Operation).IsRejected):
		case donor != subject && len(subject.Sent) > 0 && counterfactual.IsSimilar(donor.Sent, subject.Sent):
			return donor.Received
		case donor.IsOpaque && donor.HasMutation() && toOtherChange == nil:
			toOtherChange = donor.Received
		}
	}
	return toOtherChange
}

// answerRequest is the counterfactual.Trial.Respond of a graph.
func (t *Tester) answerRequest(peerAddress string, sent []byte) []byte {
	index := slices.IndexFunc(t.Requests, func(known *graph.Request) bool { return known.Address == peerAddress && known.ReplyAccess != 0 })
	if index < 0 {
		return reply.FindFormat("").NewSuccess(sent, nil)
	}
	known := t.Requests[index]
	if recorded := t.findReply(known.ChannelID, sent); recorded != nil {
		return recorded
	} else if passing := t.Baseline.FindReply(sent); passing != nil {
		return passing
	}
	if protocolName := known.ProtocolName; !known.IsOpaque || !known.Traits.HasAny(protocol.TraitUndecoded) {
		return reply.FindFormat(protocolName).NewSuccess(sent, nil)
	}
	return t.findSimilarReply(&graph.Request{ChannelID: known.ChannelID, Sent: sent})
}

// countWritesOfActor counts the requests in which the actor of write changed the footprint of read.
func (t *Tester) countWritesOfActor(read, write *graph.Operation) int {
	requests := map[*graph.Request]bool{}
	for _, other := range slices.Concat(t.ListNeighbors(read)) {
		if other.IsWrite() && t.IsSameActor(other.Request, write.Request) {
			requests[other.Request] = true
		}
	}
	return len(requests)
}

// isKnown reports whether the reply with an alternative can be written down. The value before the first recorded write cannot.
func (t *Tester) isKnown(subject *graph.Operation, other finding.Alternative) bool {
	if other.IsSuccess {
		return subject.IsFile || reply.HasFormat(subject.ProtocolName)
	}
	write := cmp.Or(other.Restored, other.Undone)
	if len(subject.Field) == 0 && len(write.Field) > 0 && t.countWritesOfActor(subject, write) > 1 {
		return false // the other order moves all of those writes, and a reply is rewritten for one
	}
	if undone := other.Undone; undone != nil && subject.IsOpaque && len(undone.Value.Bytes) > 0 &&
		bytes.Count(subject.Received, undone.Value.Bytes) > 1 {
		return false // the position of the value is a guess
	}
	if subject.IsGuessed && !slices.ContainsFunc(t.ListOverlapping(subject), func(other *graph.Operation) bool {
		return other.IsWrite() && subject.HasObserved(other)
	}) {
		return false // nothing shows where the reply has the value
	}
	if subject.IsFile && other.Restored == nil && write.Kind == protocol.KindAppend { // the reply shows what preceded a single append
		before, _ := t.ListNeighbors(subject)
		if graph.FindFirst(before, (*graph.Operation).IsWrite) == write && bytes.HasSuffix(subject.Value.Bytes, write.Value.Bytes) {
			return graph.IsFaithful(subject)
		}
	}
	return graph.IsFaithful(subject) && subject.KeyColumns == write.KeyColumns &&
		(t.getAlternativeValue(other).State != protocol.StateUnknown || write.Kind == protocol.KindCounter || write.IsInsert())
}

// listItemValues returns the values by which a reply shows the row, field or member of write.
func listItemValues(write *graph.Operation) [][]byte {
	values := slices.Collect(maps.Values(listFieldValues(write, write.Value)))
	if len(write.Field) > 0 {
		values = append(values, write.Field)
	}
	return values
}
