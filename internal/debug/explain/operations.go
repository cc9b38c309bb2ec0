package explain

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/event"
)

// compileLazily defers the compilation to the first use, since every command pays for the initialization of this package.
func compileLazily(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}

// getStatePosition returns the position of the state that the operation saw or changed.
func (o *operation) getStatePosition() int {
	if o.IsSnapshotRead {
		return o.snapshotPosition
	}
	return o.position
}

func (o *operation) isRead() bool { return !o.Kind.IsMutation() }

// isOnLock reports whether the footprint is a lock that has no value.
func (o *operation) isOnLock() bool {
	return string(o.Namespace) == protocol.LockNamespace || bytes.HasPrefix(o.Namespace, []byte(protocol.LockNamespace+":"))
}

// isBookkeeping reports whether the footprint only serves inference, as a version tag, a sequence or a trigger does.
func (o *operation) isBookkeeping() bool {
	return o.findWhole() != nil || o.IsMaintained || o.IsIndirect && o.Rejection == protocol.RejectionNone || string(o.Field) == "(etag)" || bytes.HasPrefix(o.Namespace, []byte("sequence:"))
}

// findWhole returns, for an operation on a field, that of the same request on the whole document, or nil.
func (o *operation) findWhole() *operation {
	if len(o.Field) == 0 {
		return nil
	}
	return findFirst(o.listKeyCandidates(o.Key), func(whole *operation) bool {
		return len(whole.Field) == 0 && whole.Value.State == protocol.StateKnown && whole.isRead() == o.isRead() && bytes.Equal(whole.Key, o.Key) && bytes.Equal(whole.Namespace, o.Namespace)
	})
}

// isWrite reports whether the operation changed data, or may have.
func (o *operation) isWrite() bool {
	switch o.Kind {
	case protocol.KindExpire, protocol.KindSubscribe, protocol.KindUnsubscribe, protocol.KindUnlock:
		return false
	default:
		return o.Kind.IsMutation() && o.outcome != protocol.OutcomeFailed && (!o.isOpaque || !o.isFailed()) && !o.isOnLock() && !o.IsIndirect
	}
}

func (o *operation) hasUnknownFootprint() bool {
	return o.IsUncertain && len(o.Key) == 0 && len(o.Constraints) == 0 && o.isWrite() && o.Kind != protocol.KindDelete
}

// isCertainWriteOf reports whether the recording establishes that the operation, a write which may overlap subject, changed that footprint.
func (o *operation) isCertainWriteOf(subject *operation) bool {
	switch {
	case subject.isRead() && subject.Value.State == protocol.StateKnown && subject.hasObserved(o) && o.KeyColumns == subject.KeyColumns:
		return true
	case o.outcome != protocol.OutcomeAcknowledged, o.position < subject.position && subject.lacksRowOf(o):
		return false
	case subject.IsWide() && len(o.Namespace) > 0 && !o.isScript() && !getStatusPattern().Match(o.received): // a statement that matched no row is no write
		return true
	default:
		return (!o.IsUncertain || !o.IsWide() && !o.isScript()) && (o.KeyColumns == subject.KeyColumns || o.IsWide() && len(o.Constraints) == 0)
	}
}

// describeChange returns verb, which is in the past tense, if write certainly changed the footprint of subject, and otherwise a possibility.
func describeChange(write, subject *operation, verb string) string {
	if write.isCertainWriteOf(subject) {
		return verb
	}
	return "may have " + cmp.Or(map[string]string{"wrote": "written", "overwrote": "overwritten"}[verb], verb)
}

// isBlindWrite reports whether the operation replaces the value whatever it is.
func (o *operation) isBlindWrite() bool {
	return (o.Kind == protocol.KindWrite || o.Kind == protocol.KindDelete) && !o.IsUncertain && o.isWrite()
}

// isContinuationOf reports whether the operation writes more of the file that an earlier one began.
func (o *operation) isContinuationOf(earlier *operation) bool {
	return o.isFile && o.isWrite() && earlier.isWrite() && o.Kind == earlier.Kind && o.call.GetEffects().File == event.FileWrite && o.call != unix.SYS_FTRUNCATE && bytes.HasPrefix(o.Value.Bytes, earlier.Value.Bytes)
}

// isCumulative reports whether applying the operation twice may differ from applying it once.
func (o *operation) isCumulative() bool {
	return o.IsUncertain || slices.Contains([]protocol.Kind{protocol.KindCounter, protocol.KindAppend, protocol.KindPush, protocol.KindPop, protocol.KindPublish}, o.Kind)
}

// isInsert reports whether the operation creates a row or a resource, or tried to.
func (o *operation) isInsert() bool {
	if o.Rejection == protocol.RejectionDuplicate {
		return true
	}
	if o.isWrite() && o.KeyColumns != "" && slices.ContainsFunc(o.listKeyCandidates(o.Key), o.isRowCreation) {
		return true
	}
	// In a key-value store, only the member of a set is one. A queue and a conditional creation have kinds of their own.
	return o.isCreation() && (!o.hasIndependentKeys() || o.isSQL() || len(o.Field) > 0 && o.Kind != protocol.KindLock)
}

// isRowCreation reports whether row writes the whole row of which the operation may write one column. An update writes only columns.
func (o *operation) isRowCreation(row *operation) bool {
	return row.isBlindWrite() && row.Kind == protocol.KindWrite && len(row.Field) == 0 && bytes.Equal(row.Key, o.Key) && bytes.Equal(row.Namespace, o.Namespace)
}

// isImplicitRead reports whether the operation is the read that a statement makes of the row which it changes.
func (o *operation) isImplicitRead() bool {
	if !o.isRead() || o.Rejection != protocol.RejectionNone || o.Value.State == protocol.StateAbsent || o.isFile || !o.hasMutation() {
		return false
	}
	if o.isSQL() && o.isQuery() || o.KeyColumns == "" && len(o.Key) > 0 {
		return false
	}
	changesTable := func(write *operation) bool {
		return write.Kind.IsMutation() && bytes.HasSuffix(write.Namespace, o.Namespace)
	}
	return len(o.Namespace) == 0 || !o.action.HasAny(protocol.ActionQuery) || slices.ContainsFunc(o.operations, changesTable)
}

// ignoresUpdate reports whether the operation is a query that names its columns, and write updates another column.
func (o *operation) ignoresUpdate(write *operation) bool {
	query := strings.ToLower(string(o.sent))
	return len(write.Field) > 0 && !write.isInsert() && o.isSQL() && o.isQuery() && strings.Contains(query, "select") &&
		!strings.Contains(query, "*") && !containsWord(query, strings.ToLower(string(write.Field)))
}

// hasObserved reports whether the operation returned what write installed.
func (o *operation) hasObserved(write *operation) bool {
	read, written := o.Value, write.Value
	switch {
	case read.State != written.State || read.State == protocol.StateUnknown || read.State == protocol.StateExists:
		return false
	case o.isGuessed:
		return len(written.Bytes) > 0 && containsWord(string(read.Bytes), string(written.Bytes))
	default:
		return bytes.Equal(o.Field, write.Field) && (bytes.Equal(read.Bytes, written.Bytes) || bytes.HasPrefix(o.received, []byte("HTTP/")) && hasMembers(read.Bytes, written.Bytes))
	}
}

// hasMembers reports whether a JSON object has every member of part, as when a server adds an identifier to what it stores.
func hasMembers(whole, part []byte) bool {
	var wholeMembers, partMembers map[string]any
	if json.Unmarshal(whole, &wholeMembers) != nil || json.Unmarshal(part, &partMembers) != nil {
		return false
	}
	for name, member := range partMembers {
		if !reflect.DeepEqual(member, wholeMembers[name]) {
			return false
		}
	}
	return len(partMembers) > 0
}

// hasMissed reports whether the operation is a read that certainly did not return what write installed.
func (o *operation) hasMissed(write *operation) bool {
	if seen := o.getSeenValue(); write.Kind == protocol.KindCounter || o.Kind == protocol.KindCounter {
		isComparable := o.target == write.target && !write.IsUncertain && (write.Kind == protocol.KindCounter || !write.isCumulative())
		return isComparable && write.Value.State == protocol.StateKnown &&
			(seen.State == protocol.StateAbsent || seen.State == protocol.StateKnown && !bytes.Equal(seen.Bytes, write.Value.Bytes))
	}
	if write.Kind == protocol.KindAppend && write.Length > 0 && o.isRead() && o.target == write.target {
		return o.Value.State == protocol.StateAbsent || o.Value.State == protocol.StateKnown && !bytes.HasSuffix(o.Value.Bytes, write.Value.Bytes)
	}
	read, written := o.Value.State, write.Value.State
	if !o.isRead() || o.KeyColumns != write.KeyColumns || write.isCumulative() || read == protocol.StateUnknown || written == protocol.StateUnknown ||
		write.isGuessed && len(write.Value.Bytes) == 0 { // such as "delete KEY"
		return false
	}
	return (read == protocol.StateAbsent) != (written == protocol.StateAbsent) ||
		read == protocol.StateKnown && read == written && bytes.Equal(o.Field, write.Field) && !o.hasObserved(write)
}

// hasEqualValue reports whether two operations certainly saw or left the same value.
func (o *operation) hasEqualValue(other *operation) bool {
	return o.target == other.target && o.Value.State == other.Value.State && bytes.Equal(o.Value.Bytes, other.Value.Bytes) &&
		(o.Value.State == protocol.StateKnown || o.Value.State == protocol.StateAbsent)
}

func isWordByte(character byte) bool {
	return character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z' || character == '_'
}

// containsWord reports whether text has word, with no letter or digit on either side.
func containsWord(text, word string) bool {
	for offset := 0; word != ""; offset++ {
		index := strings.Index(text[offset:], word)
		if index < 0 {
			break
		}
		offset += index
		if end := offset + len(word); (offset == 0 || !isWordByte(text[offset-1])) && (end == len(text) || !isWordByte(text[end])) {
			return true
		}
	}
	return false
}

var getTokenPattern = compileLazily(`[[:alnum:]_](?:[[:alnum:]_./:@-]*[[:alnum:]_])?`)

// listTokens returns the words, numbers, addresses and paths of a text.
func listTokens(text []byte) (tokens []string) {
	const maxTokenCount = 512
	for _, token := range getTokenPattern().FindAll(text, maxTokenCount) {
		tokens = append(tokens, string(token))
	}
	return tokens
}

// getBody returns a message without the header fields of HTTP, which every request shares.
func getBody(message []byte) []byte {
	if line, _, _ := bytes.Cut(message, []byte("\r\n")); bytes.Contains(line, []byte("HTTP/1.")) {
		_, body, _ := bytes.Cut(message, []byte("\r\n\r\n"))
		return body
	}
	return message
}

// hasSameText reports whether two requests are equal, also in what their summaries omit. It ignores identifiers such as a sequence number.
func (r *request) hasSameText(other *request) bool {
	if r.text.Sent != other.text.Sent {
		return false
	}
	line, _, _ := bytes.Cut(r.sent, []byte("\r\n"))
	switch {
	case bytes.Contains(line, []byte(" HTTP/1.")):
		return bytes.HasPrefix(other.sent, line) && bytes.Equal(getBody(r.sent), getBody(other.sent))
	case r.isUndecoded || r.sent != nil && bytes.Equal(r.sent, other.sent):
		return bytes.Equal(r.sent, other.sent)
	default:
		return r.isRefused() || other.isRefused() || getMainOperation(r).getFootprintID() == getMainOperation(other).getFootprintID()
	}
}

// hasSameAction reports whether two requests ask for the same kind of thing.
func (r *request) hasSameAction(other *request) bool {
	return r.action == other.action && r.protocolName == other.protocolName && (r.action != 0 || r.getFirstWord() == other.getFirstWord())
}

// hasSameContent is hasSameResult, and also compares what the summaries of the replies omit.
func (r *request) hasSameContent(other *request) bool {
	hasValue := func(own *operation) bool {
		return own.Value.State == protocol.StateKnown || own.Value.State == protocol.StateAbsent
	}
	hasSameValue := func(first, second *operation) bool { return bytes.Equal(first.Value.Bytes, second.Value.Bytes) }
	hasSameBody := (r.received != nil || r.isFile) && bytes.Equal(getBody(r.received), getBody(other.received))
	return r.hasSameResult(other) &&
		(hasSameBody || slices.ContainsFunc(r.operations, hasValue) && slices.EqualFunc(r.operations, other.operations, hasSameValue))
}

// getSeenValue returns the value that the footprint had when the operation used it.
func (o *operation) getSeenValue() protocol.Value {
	if o.isRead() {
		return o.Value
	}
	return o.Previous
}

// lacksRowOf reports whether the result of an SQL query certainly does not have the row of write.
func (o *operation) lacksRowOf(write *operation) bool {
	return o.Returned.FindRow(&write.Operation) == protocol.StateAbsent
}
