package graph

import (
	"bytes"
	"cmp"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol/device"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/event"
)

// GetStatePosition returns the position of the state that the operation saw or changed.
func (o *Operation) GetStatePosition() int {
	if o.IsSnapshotRead {
		return o.snapshotPosition
	}
	return o.Position
}

// IsRead reports whether the operation changes nothing.
func (o *Operation) IsRead() bool { return !o.Kind.IsMutation() }

// IsOnLock reports whether the footprint is a lock that has no value.
func (o *Operation) IsOnLock() bool {
	return string(o.Namespace) == protocol.LockNamespace || bytes.HasPrefix(o.Namespace, []byte(protocol.LockNamespace+":"))
}

// IsBookkeeping reports whether the footprint only serves inference, as a version tag, a sequence or a trigger does.
func (o *Operation) IsBookkeeping() bool {
	return o.FindWhole() != nil || o.IsMaintained || o.IsIndirect && o.Rejection == protocol.RejectionNone || string(o.Field) == "(etag)" ||
		bytes.HasPrefix(o.Namespace, []byte("sequence:"))
}

// FindWhole returns, for an operation on a field, that of the same request on the whole document, or nil.
func (o *Operation) FindWhole() *Operation {
	if len(o.Field) == 0 {
		return nil
	}
	candidates := o.Operations
	if o.wholesByKey != nil {
		candidates = o.wholesByKey[string(o.Key)]
	}
	return FindFirst(candidates, func(whole *Operation) bool {
		return len(whole.Field) == 0 && whole.Value.State == protocol.StateKnown && whole.IsRead() == o.IsRead() &&
			bytes.Equal(whole.Key, o.Key) && bytes.Equal(whole.Namespace, o.Namespace)
	})
}

// IsWrite reports whether the operation changed data, or may have.
func (o *Operation) IsWrite() bool {
	switch o.Kind {
	case protocol.KindExpire, protocol.KindSubscribe, protocol.KindUnsubscribe, protocol.KindUnlock:
		return false
	default:
		return o.Kind.IsMutation() && o.Outcome != protocol.OutcomeFailed && (!o.IsOpaque || !o.IsFailed()) && !o.IsOnLock() &&
			!o.IsIndirect
	}
}

// HasUnknownFootprint reports whether the operation may have written any key.
func (o *Operation) HasUnknownFootprint() bool {
	return o.IsUncertain && len(o.Key) == 0 && len(o.Constraints) == 0 && o.IsWrite() && o.Kind != protocol.KindDelete
}

// IsCertainWriteOf reports whether the recording establishes that the operation, a write which may overlap subject, changed that footprint.
func (o *Operation) IsCertainWriteOf(subject *Operation) bool {
	switch {
	case subject.IsRead() && subject.Value.State == protocol.StateKnown && subject.HasObserved(o) && o.KeyColumns == subject.KeyColumns:
		return true
	case o.Outcome != protocol.OutcomeAcknowledged, o.MayBeRolledBack, o.Position < subject.Position && subject.LacksRowOf(o):
		return false
	// A statement that matched no row is no write.
	case subject.IsWide() && len(o.Namespace) > 0 && !o.isScript() && !GetStatusPattern().Match(o.Received):
		return true
	default:
		return (!o.IsUncertain || !o.IsWide() && !o.isScript()) &&
			(o.KeyColumns == subject.KeyColumns || o.IsWide() && len(o.Constraints) == 0)
	}
}

// DescribeChange returns verb, which is in the past tense, if write certainly changed the footprint of subject, and otherwise a
// possibility.
func DescribeChange(write, subject *Operation, verb string) string {
	if verb == "wrote" && write.IsGuessedRemoval() {
		verb = "deleted"
	}
	if write.IsCertainWriteOf(subject) {
		return verb
	}
	return "may have " + cmp.Or(map[string]string{"wrote": "written", "overwrote": "overwritten"}[verb], verb)
}

var getRemovalPattern = CompileLazily(`(?i)^(del|delete|remove|unset)$`)

// IsGuessedRemoval reports whether the operation is an undecoded command with a verb such as delete.
func (o *Operation) IsGuessedRemoval() bool {
	return o.IsGuessed && getRemovalPattern().MatchString(o.GetFirstWord())
}

// IsBlindWrite reports whether the operation replaces the value whatever it is.
func (o *Operation) IsBlindWrite() bool {
	return (o.Kind == protocol.KindWrite || o.Kind == protocol.KindDelete) && !o.IsUncertain && !o.IsRelative && o.IsWrite()
}

// getJSONIndexPattern matches a JSON path of PostgreSQL or MySQL that ends with an array index. A write at an index past the end appends.
var getJSONIndexPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?:[{,]\s*"?[-+]?\d+"?\s*}|])\s*$`) })

// ReplacesValueOf reports whether the operation, a KindWrite, discards the value or a part that earlier stored in its footprint.
func (o *Operation) ReplacesValueOf(earlier *Operation) bool {
	earlierParts := strings.Split(earlier.Parts, protocol.PartTerminator)
	return !o.IsRelative || o.ReplacesParts && slices.ContainsFunc(strings.Split(o.Parts, protocol.PartTerminator), func(part string) bool {
		return part != "" && slices.Contains(earlierParts, part) && !getJSONIndexPattern().MatchString(part)
	})
}

// IsContinuationOf reports whether the operation writes more of the file that an earlier one began.
func (o *Operation) IsContinuationOf(earlier *Operation) bool {
	return o.IsFile && o.IsWrite() && earlier.IsWrite() && o.Kind == earlier.Kind && o.Call.GetEffects().File == event.FileWrite &&
		o.Call != unix.SYS_FTRUNCATE && bytes.HasPrefix(o.Value.Bytes, earlier.Value.Bytes)
}

// IsCumulative reports whether applying the operation twice may differ from applying it once.
func (o *Operation) IsCumulative() bool {
	return o.IsUncertain || o.IsRelative || slices.Contains([]protocol.Kind{protocol.KindCounter, protocol.KindAppend, protocol.KindPush, protocol.KindPop,
		protocol.KindPublish}, o.Kind)
}

// IsInsert reports whether the operation creates a row or a resource, or tried to.
func (o *Operation) IsInsert() bool {
	if o.Rejection == protocol.RejectionDuplicate {
		return true
	}
	if o.IsWrite() && o.KeyColumns != "" && slices.ContainsFunc(o.ListKeyCandidates(o.Key), o.isRowCreation) {
		return true
	}
	// In a key-value store, only the member of a set is one. A queue and a conditional creation have kinds of their own.
	return o.isCreation() && (!o.HasIndependentKeys() || o.IsSQL() || len(o.Field) > 0 && o.Kind != protocol.KindLock)
}

// isRowCreation reports whether row writes the whole row of which the operation may write one column. An update writes only columns.
func (o *Operation) isRowCreation(row *Operation) bool {
	return row.IsBlindWrite() && row.Kind == protocol.KindWrite && len(row.Field) == 0 && bytes.Equal(row.Key, o.Key) &&
		bytes.Equal(row.Namespace, o.Namespace)
}

// IsImplicitRead reports whether the operation is the read that a statement makes of the row which it changes.
func (o *Operation) IsImplicitRead() bool {
	if !o.IsRead() || o.Rejection != protocol.RejectionNone || o.Value.State == protocol.StateAbsent || o.IsFile || !o.HasMutation() {
		return false
	}
	if o.IsSQL() && o.IsQuery() || o.KeyColumns == "" && len(o.Key) > 0 {
		return false
	}
	changesTable := func(write *Operation) bool {
		return write.Kind.IsMutation() && bytes.HasSuffix(write.Namespace, o.Namespace)
	}
	return len(o.Namespace) == 0 || !o.Action.HasAny(protocol.ActionQuery) || slices.ContainsFunc(o.Operations, changesTable)
}

// IgnoresUpdate reports whether the operation is a query that names its columns, and write updates another column.
func (o *Operation) IgnoresUpdate(write *Operation) bool {
	query := strings.ToLower(string(o.Sent))
	return len(write.Field) > 0 && !write.IsInsert() && o.IsSQL() && o.IsQuery() && strings.Contains(query, "select") &&
		!strings.Contains(query, "*") && !ContainsWord(query, strings.ToLower(string(write.Field)))
}

// IsUpdate reports whether the operation changes a row or a resource that exists, and so neither adds nor removes one.
func (o *Operation) IsUpdate() bool {
	if o.IsHTTP() {
		return o.Action == protocol.ActionUpdate
	}
	return o.IsSQL() && o.IsWrite() && len(o.Field) > 0 && !o.IsInsert()
}

// MayBeMovedBy reports whether write can add an element to the result of the operation, a read, or remove one from it.
// An update can do that only through a condition on what it changes.
func (o *Operation) MayBeMovedBy(write *Operation) bool {
	if !write.IsUpdate() {
		return true
	} else if o.IsHTTP() {
		line, _, _ := bytes.Cut(o.Sent, []byte("\r\n"))
		return !o.IsWide() || o.Sent == nil || bytes.Contains(line, []byte("?"))
	}
	_, clauses, hasText := strings.Cut(strings.ToLower(string(o.Sent)), "from")
	if index := strings.LastIndex(clauses, "order by"); index >= 0 && !ContainsWord(clauses, "limit") && !ContainsWord(clauses, "fetch") {
		clauses = clauses[:index]
	}
	return !hasText || slices.ContainsFunc(write.Operations, func(own *Operation) bool {
		return own.IsWrite() && ContainsWord(clauses, strings.ToLower(string(own.Field)))
	})
}

// SelectsByValueOf reports whether the request of the operation selects rows by listed values of a column that write's request sets.
func (o *Operation) SelectsByValueOf(write *Operation) bool {
	isSet := map[string]bool{}
	for _, own := range write.Operations {
		if own.IsWrite() {
			isSet[string(own.Field)] = true
		}
	}
	return slices.ContainsFunc(o.Operations, func(read *Operation) bool {
		return (read == o || read.IsWide()) && slices.ContainsFunc(read.Constraints, func(condition protocol.Constraint) bool {
			return isSet[condition.Column] && len(condition.Values) > 0
		})
	})
}

// HasObserved reports whether the operation returned what write installed.
func (o *Operation) HasObserved(write *Operation) bool {
	read, written := o.Value, write.Value
	switch {
	case read.State != written.State || read.State == protocol.StateUnknown || read.State == protocol.StateExists:
		return false
	case o.IsGuessed:
		return len(written.Bytes) > 0 && ContainsWord(string(read.Bytes), string(written.Bytes))
	default:
		return bytes.Equal(o.Field, write.Field) && (bytes.Equal(read.Bytes, written.Bytes) ||
			bytes.HasPrefix(o.Received, []byte("HTTP/")) && hasMembers(read.Bytes, written.Bytes))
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

// HasMissed reports whether the operation is a read that certainly did not return what write installed.
func (o *Operation) HasMissed(write *Operation) bool {
	if seen := o.getSeenValue(); write.Kind == protocol.KindCounter || o.Kind == protocol.KindCounter {
		isComparable := o.Target == write.Target && !write.IsUncertain && (write.Kind == protocol.KindCounter || !write.IsCumulative())
		return isComparable && write.Value.State == protocol.StateKnown &&
			(seen.State == protocol.StateAbsent || seen.State == protocol.StateKnown && !bytes.Equal(seen.Bytes, write.Value.Bytes))
	}
	if write.Kind == protocol.KindAppend && write.Length > 0 && o.IsRead() && o.Target == write.Target {
		return o.Value.State == protocol.StateAbsent ||
			o.Value.State == protocol.StateKnown && !bytes.HasSuffix(o.Value.Bytes, write.Value.Bytes)
	}
	read, written := o.Value.State, write.Value.State
	if !o.IsRead() || o.KeyColumns != write.KeyColumns || write.IsCumulative() || read == protocol.StateUnknown ||
		written == protocol.StateUnknown ||
		write.IsGuessed && len(write.Value.Bytes) == 0 { // such as "delete KEY"
		return false
	}
	return (read == protocol.StateAbsent) != (written == protocol.StateAbsent) ||
		read == protocol.StateKnown && read == written && bytes.Equal(o.Field, write.Field) && !o.HasObserved(write)
}

// HasEqualValue reports whether two operations certainly saw or left the same value.
func (o *Operation) HasEqualValue(other *Operation) bool {
	return o.Target == other.Target && o.Value.State == other.Value.State && bytes.Equal(o.Value.Bytes, other.Value.Bytes) &&
		(o.Value.State == protocol.StateKnown || o.Value.State == protocol.StateAbsent)
}

// HasSameText reports whether two requests are equal, also in what their summaries omit. It ignores identifiers such as a sequence number.
func (r *Request) HasSameText(other *Request) bool {
	if r.Text.Sent != other.Text.Sent {
		return false
	}
	line, _, _ := bytes.Cut(r.Sent, []byte("\r\n"))
	switch {
	case bytes.Contains(line, []byte(" HTTP/1.")):
		return bytes.HasPrefix(other.Sent, line) && bytes.Equal(GetBody(r.Sent), GetBody(other.Sent))
	case r.IsUndecoded || r.Sent != nil && bytes.Equal(r.Sent, other.Sent):
		return bytes.Equal(r.Sent, other.Sent)
	default:
		return r.IsRefused() || other.IsRefused() || GetMainOperation(r).GetFootprintID() == GetMainOperation(other).GetFootprintID()
	}
}

// HasSameAction reports whether two requests ask for the same kind of thing.
func (r *Request) HasSameAction(other *Request) bool {
	return r.Action == other.Action && r.ProtocolName == other.ProtocolName && (r.Action != 0 || r.GetFirstWord() == other.GetFirstWord())
}

// HasSameContent is HasSameResult, and also compares what the summaries of the replies omit.
func (r *Request) HasSameContent(other *Request) bool {
	hasValue := func(own *Operation) bool {
		return own.Value.State == protocol.StateKnown || own.Value.State == protocol.StateAbsent
	}
	hasSameValue := func(first, second *Operation) bool { return bytes.Equal(first.Value.Bytes, second.Value.Bytes) }
	hasSameBody := (r.Received != nil || r.IsFile) && bytes.Equal(GetBody(r.Received), GetBody(other.Received))
	return r.HasSameResult(other) &&
		(hasSameBody || slices.ContainsFunc(r.Operations, hasValue) && slices.EqualFunc(r.Operations, other.Operations, hasSameValue))
}

// getSeenValue returns the value that the footprint had when the operation used it.
func (o *Operation) getSeenValue() protocol.Value {
	if o.IsRead() {
		return o.Value
	}
	return o.Previous
}

// LacksRowOf reports whether the result of an SQL query certainly does not have the row of write.
func (o *Operation) LacksRowOf(write *Operation) bool {
	return o.Returned.FindRow(&write.Operation) == protocol.StateAbsent
}

// IsRelease reports whether an operation on a lock's footprint may end it. A server-side script usually does.
func (o *Operation) IsRelease() bool {
	return o.Kind == protocol.KindUnlock || o.Kind == protocol.KindDelete || o.Kind == protocol.KindWrite && o.IsUncertain
}

// IsDecodedLock reports whether the operation certainly took a lock or created a key conditionally.
func (o *Operation) IsDecodedLock() bool { return o.Kind == protocol.KindLock && !o.IsUncertain }

// IsApplied reports whether the operation is an acknowledged write, and not one that only a later commit applies.
func (o *Operation) IsApplied() bool {
	return o.IsWrite() && o.Outcome == protocol.OutcomeAcknowledged && string(o.Namespace) != device.CandidateNamespace
}

// HasOtherValue reports whether two writes certainly leave different values.
func (o *Operation) HasOtherValue(other *Operation) bool {
	isDefinite := func(write *Operation) bool {
		return !write.IsCumulative() && (write.Value.State == protocol.StateKnown || write.Value.State == protocol.StateAbsent)
	}
	return o.Target == other.Target && isDefinite(o) && isDefinite(other) && !o.HasEqualValue(other)
}

// IsRejected reports whether the operation stands for a request that the peer refused.
func (o *Operation) IsRejected() bool {
	return o.Rejection != protocol.RejectionNone || o.Outcome == protocol.OutcomeFailed || o.IsOpaque && o.IsFailed()
}

// ShowsChangeOf reports whether the read returned a value of attempt. A peer may apply a change and still answer with an error or a
// warning.
func (o *Operation) ShowsChangeOf(attempt *Request) bool {
	return slices.ContainsFunc(attempt.Operations, func(own *Operation) bool {
		return own.Kind.IsMutation() && MayOverlap(o, own) && o.HasObserved(own)
	})
}

// GetMainOperation returns the first write of a request. One without any gets an operation that is named by its text.
func GetMainOperation(subject *Request) *Operation {
	if write := FindFirst(subject.Operations, func(own *Operation) bool { return own.IsWrite() && !own.IsBookkeeping() }); write != nil {
		return write
	} else if len(subject.Operations) > 0 {
		return subject.Operations[0]
	}
	target := subject.Text.Sent
	return &Operation{Operation: protocol.Operation{Kind: protocol.KindRead, Key: []byte(target)}, Request: subject, Target: target,
		IsGuessed: true}
}

// GetTableName returns the table of an SQL operation without its database, or "".
func GetTableName(own *Operation) string {
	if string(own.Namespace) == protocol.LockNamespace {
		return ""
	}
	return string(own.Namespace[bytes.LastIndexAny(own.Namespace, ".:")+1:])
}

// IsFaithful reports whether a reply can be rewritten to just what the peer would have sent. Where a row goes in a list, how it changes a
// sum, or which bytes hold a value that was not decoded, is not known.
func IsFaithful(read *Operation) bool {
	return !read.IsWide() && !read.IsAggregate() && (!read.IsRead() || read.Value.State != protocol.StateUnknown)
}

// HasReadWriteOf reports whether reader has a read whose footprint may overlap that of a write of writer.
func HasReadWriteOf(reader, writer *Request) bool {
	return slices.ContainsFunc(writer.Operations, func(write *Operation) bool {
		return write.IsWrite() && !write.IsBookkeeping() &&
			slices.ContainsFunc(reader.Operations, func(read *Operation) bool { return read.IsRead() && MayOverlap(read, write) })
	})
}

// ReadsSeveralItems reports whether the reply of the operation, a read, also has other keys, rows or members than its own.
func (o *Operation) ReadsSeveralItems() bool {
	return o.IsWide() || o.HasIndependentKeys() && slices.ContainsFunc(o.Operations, func(other *Operation) bool {
		isOtherItem := !bytes.Equal(other.Key, o.Key) || o.KeyColumns == "" && len(other.Field) > 0 && !bytes.Equal(other.Field, o.Field)
		return other.IsRead() && !other.IsWide() && other.KeyColumns == o.KeyColumns && other.Value.State != protocol.StateAbsent &&
			isOtherItem
	})
}
