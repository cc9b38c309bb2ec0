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

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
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
	return o.findWhole() != nil || o.IsIndirect && o.Rejection == protocol.RejectionNone || string(o.Field) == "(etag)" || bytes.HasPrefix(o.Namespace, []byte("sequence:"))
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
	case o.outcome != protocol.OutcomeAcknowledged:
		return false
	case subject.IsWide() && len(o.Namespace) > 0 && !o.isScript() && !getStatusPattern().Match(o.received): // a statement that matched no row is no write
		return true
	default:
		return (!o.IsUncertain || !o.IsWide() && !o.isScript()) && (o.KeyColumns == subject.KeyColumns || o.IsWide() && len(o.Constraints) == 0)
	}
}

var getScriptPattern = compileLazily(`(?i)^(eval|fcall)`)

// isScript reports whether a request runs a server-side script, whose writes may be conditional.
func (r *request) isScript() bool { return getScriptPattern().MatchString(r.summary) }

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
	return o.isFile && o.isWrite() && earlier.isWrite() && o.Kind == earlier.Kind && strings.Contains(o.formatCallName(), "write") && bytes.HasPrefix(o.Value.Bytes, earlier.Value.Bytes)
}

// isCumulative reports whether applying the operation twice may differ from applying it once.
func (o *operation) isCumulative() bool {
	return o.IsUncertain || slices.Contains([]protocol.Kind{protocol.KindCounter, protocol.KindAppend, protocol.KindPush, protocol.KindPop, protocol.KindPublish}, o.Kind)
}

var (
	getInsertPattern = compileLazily(`(?i)^(POST|INSERT|SADD|mkdir)\b`)
	getSelectPattern = compileLazily(`(?i)^\W*(select|with)\b`)
)

// isInsert reports whether the operation creates a row or a resource, or tried to.
func (o *operation) isInsert() bool {
	return o.Rejection == protocol.RejectionDuplicate || o.isWrite() && o.KeyColumns != "" && slices.ContainsFunc(o.listKeyCandidates(o.Key), o.isRowCreation) || getInsertPattern().MatchString(o.summary)
}

// isRowCreation reports whether row writes the whole row of which the operation may write one column. An update writes only columns.
func (o *operation) isRowCreation(row *operation) bool {
	return row.isBlindWrite() && row.Kind == protocol.KindWrite && len(row.Field) == 0 && bytes.Equal(row.Key, o.Key) && bytes.Equal(row.Namespace, o.Namespace)
}

// isImplicitRead reports whether the operation is the read that a statement makes of the row which it changes.
func (o *operation) isImplicitRead() bool {
	return o.isRead() && o.Rejection == protocol.RejectionNone && o.Value.State != protocol.StateAbsent && o.hasMutation() && !o.isFile && !getSelectPattern().MatchString(o.summary) &&
		(o.KeyColumns != "" || len(o.Key) == 0) && (len(o.Namespace) == 0 || !containsWord(strings.ToLower(o.formatSent()), "select") || slices.ContainsFunc(o.operations, func(write *operation) bool {
		return write.Kind.IsMutation() && bytes.HasSuffix(write.Namespace, o.Namespace)
	}))
}

// ignoresUpdate reports whether the operation is a query that names its columns, and write updates another column.
func (o *operation) ignoresUpdate(write *operation) bool {
	query := strings.ToLower(string(o.sent))
	return len(write.Field) > 0 && !write.isInsert() && getSelectPattern().MatchString(o.summary) && strings.Contains(query, "select") &&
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

// formatSent returns the masked request of a summary.
func (r *request) formatSent() string {
	sent, _, _ := strings.Cut(r.summary, " -> ")
	return sent
}

// isAbridged reports whether a part of a summary was shortened or masked, so that different messages may have it.
func isAbridged(text string) bool {
	return strings.Contains(text, "...") || strings.Contains(text, display.Mask)
}

// hasSameText reports whether two requests are equal, also in what their summaries omit. It ignores identifiers such as a sequence number.
func (r *request) hasSameText(other *request) bool {
	if text := r.formatSent(); text != other.formatSent() || !isAbridged(text) {
		return text == other.formatSent()
	}
	line, _, _ := bytes.Cut(r.sent, []byte("\r\n"))
	if bytes.Contains(line, []byte(" HTTP/1.")) {
		return bytes.HasPrefix(other.sent, line) && bytes.Equal(getBody(r.sent), getBody(other.sent))
	} else if r.sent != nil && bytes.Equal(r.sent, other.sent) || r.isOpaque {
		return bytes.Equal(r.sent, other.sent)
	}
	own, others := getMainOperation(r), getMainOperation(other)
	return r.isFailed() || other.isFailed() || own.getFootprintID() == others.getFootprintID()
}

// hasSameContent is hasSameResult, and also compares what the summaries of the replies omit.
func (r *request) hasSameContent(other *request) bool {
	return r.hasSameResult(other) && (!isAbridged(r.formatReply()) || r.received != nil && bytes.Equal(getBody(r.received), getBody(other.received)) ||
		slices.ContainsFunc(r.operations, func(own *operation) bool { return own.Value.State == protocol.StateKnown }) &&
			slices.EqualFunc(r.operations, other.operations, func(first, second *operation) bool { return bytes.Equal(first.Value.Bytes, second.Value.Bytes) }))
}
