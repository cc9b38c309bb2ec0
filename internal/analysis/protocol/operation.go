package protocol

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Kind is the type of an Operation.
type Kind uint8

const (
	// KindRead observed Value. A conditional write that did not apply is also a read.
	KindRead Kind = iota + 1
	// KindWrite installed Value.
	KindWrite
	// KindDelete made the key absent. A delete that is known to have found nothing is a KindRead.
	KindDelete
	// KindCounter added Delta atomically. Value and Previous are decimal if the reply has
	// the result. A Previous of "0" may also stand for an absent key.
	KindCounter
	// KindAppend appended Value to a string, whose size then was Length.
	KindAppend
	// KindCompareAndSet installed Value on the condition that the key had Previous, or PreviousRevision.
	KindCompareAndSet
	// KindPush added the element Value to a queue, whose length then was Length.
	KindPush
	// KindPop removed the element Value. A pop of an empty queue is a KindRead of an absent value.
	KindPop
	// KindPublish sent Value to the subscribers of the channel Key, of which there were Length.
	KindPublish
	// KindDeliver is the arrival of a published Value, or of a watch event for the write
	// with Revision. It can lag without bound, so it precedes no later write.
	KindDeliver
	// KindLock installed Value on the condition that the key was absent (or, for a lock
	// without a value, free). It is released by KindUnlock, KindDelete or expiry.
	KindLock
	// KindUnlock released a lock that has no value.
	KindUnlock
	// KindExpire set a time to live, and left the value unchanged.
	KindExpire
	// KindSubscribe started the deliveries for the channel Key.
	KindSubscribe
	// KindUnsubscribe ended them.
	KindUnsubscribe
)

var kindNames = [...]string{"", "read", "write", "delete", "counter", "append", "compare_and_set",
	"push", "pop", "publish", "deliver", "lock", "unlock", "expire", "subscribe", "unsubscribe"}

func (k Kind) String() string { return kindNames[k] }

// IsMutation reports whether operations of this kind change the component's state.
func (k Kind) IsMutation() bool { return k != KindRead && k != KindDeliver }

// State says how much is known about a Value.
type State uint8

// The states of a Value.
const (
	StateUnknown State = iota // the traffic does not show it
	StateAbsent               // the key did not exist
	StateExists               // the key existed, with unknown content
	StateKnown                // the key had the content Bytes
)

// Value is the content of a key at one instant.
type Value struct {
	Bytes []byte
	State State
}

// NewValue returns a value in StateKnown.
func NewValue(content []byte) Value { return Value{Bytes: content, State: StateKnown} }

// NewExistence returns a value in StateExists or StateAbsent.
func NewExistence(exists bool) Value {
	if exists {
		return Value{State: StateExists}
	}
	return Value{State: StateAbsent}
}

func (v Value) String() string {
	if v.State == StateKnown {
		return strconv.Quote(string(v.Bytes))
	}
	return [...]string{"unknown", "absent", "exists"}[v.State]
}

// Operation is one protocol-neutral step of a request.
//
// Its footprint is Namespace, Key and Field, with Extent, KeyEnd and Constraints; see footprint.go.
// An empty Field covers every field of the key, and an empty Key covers every key of the namespace: deleting
// a hash conflicts with reading one of its fields, and scanning a table conflicts with updating one of its rows.
type Operation struct {
	Namespace []byte // a database, a table, an HTTP host, or ChannelNamespace; empty for the default
	Key       []byte // a key, a URL, a row or an OID
	Field     []byte // a hash field, a set member, a JSON member or a column
	KeyEnd    []byte // of an ExtentRange
	// Constraints all hold for each row of the footprint. A row with a Key has at least one for each of its KeyColumns.
	Constraints []Constraint
	// KeyColumns names the schema and the columns by which Key selects a row. If it differs
	// within a namespace, two keys may be one row, or one key two rows.
	KeyColumns string
	// Schema is the PostgreSQL schema in which the session looked for the table first, with a dot, or empty if it is
	// not known. In HTTP it has the query parameters that may select another object. It does not affect inference.
	Schema string
	// Parts has the paths in a document or an array that a relative write sets, each followed by PartTerminator.
	Parts string
	// Returned is set for the read of a predicate or a table if the reply shows all rows that it returned.
	Returned *ReturnedRows
	// Value is what a read observed or a mutation installed; see Kind.
	Value Value
	// Previous is what the mutation replaced.
	Previous Value
	// Revision is the version that a mutation created or a read observed, and PreviousRevision the
	// one that it replaced. They increase with each mutation of the key. 0 means unknown.
	Revision, PreviousRevision int64
	// StoreRevision is, in a component with one sequence for all keys, the latest revision
	// when the operation took effect: it precedes every mutation with a greater one. 0 means unknown.
	StoreRevision int64
	Delta         int64 // of a KindCounter
	Length        int64 // see Kind; 0 if unknown
	// TimeToLive is the time after which a key or lease that has Expires ends, from this operation on. 0 means unknown.
	TimeToLive time.Duration
	// Age is how long before the reply a cache says that it got the result of a read. 0 means unknown.
	Age    time.Duration
	Kind   Kind
	Extent Extent
	// FieldType is the type of the collection that has Field, if a key has one type at a time.
	FieldType FieldType
	// IsInSelectedDatabase is true if Namespace comes from an earlier request of the connection, and is not the default.
	IsInSelectedDatabase bool
	// Rejection is set for a KindRead that stands for a refused write.
	Rejection Rejection
	// Expires is true if the component may later delete the key by itself.
	Expires bool
	// MayInheritExpiry marks an operation whose key may have a time to live that no recorded request set for it. It affects only inference.
	MayInheritExpiry bool
	// IsSnapshotRead is true for a read of the state at the connection's latest request with TakesSnapshot.
	IsSnapshotRead bool
	// MayBeStale is true for a read of the state at an unknown earlier time, as from a replica or a cache.
	MayBeStale bool
	// IsUncertain is true for a mutation that may not have applied although the request
	// was acknowledged, such as a key that a server-side script declared.
	IsUncertain bool
	// MayBeRolledBack is true for a mutation of which only a later read can show whether its transaction has kept it.
	MayBeRolledBack bool
	// IsPresumedRolledBack is true for such a mutation if it counts only once a read shows its value.
	IsPresumedRolledBack bool
	// IsIndirect is true for a mutation that the request does not spell out, and that the component may
	// have made by a trigger, a cascade or a generated column. If it has a Value, the key had that value
	// after the request, and may have had it before.
	IsIndirect bool
	// ReadsOnlyStrings is true for a read that also reports a key of another type as absent, as MGET does.
	ReadsOnlyStrings bool
	// AbortsWatchers is true for a read that the component may treat as a change of its key, as Redis does with INCRBY 0 and PFCOUNT.
	AbortsWatchers bool
	// IsUncacheable is true for a read whose reply forbids caches to reuse it.
	IsUncacheable bool
	// IsMaintained is true for the write of a field that the request did not send and the server updates, such as a modification time.
	IsMaintained bool
	// IsLogin is true for the read of an accepted login, which no view or trigger links to a table.
	IsLogin bool
	// IsRelative is true for a KindWrite whose value the component computes from the one that it replaces. It does not affect inference.
	IsRelative bool
	// ReplacesParts is true for a relative write that gives its Parts values which do not depend on the previous one.
	ReplacesParts bool
	// InsertsRow is true for a write that adds a row with its Key, and replaces none.
	InsertsRow bool
	// IsSharedCommit is true for a write whose Value another session may have replaced in a shared candidate.
	IsSharedCommit bool
	// IsFailedUpsert is true for the RejectionDuplicate of an INSERT with ON CONFLICT. It can come from a concurrent
	// insert of the same row, which a unique index other than the arbiter detects, and then no serial order repeats it.
	IsFailedUpsert bool
}

// PartTerminator ends each path in Operation.Parts.
const PartTerminator = "\x00"

// NewStateRead is the operation of a request that names no key, but whose reply may depend on any. Only requests with operations are ordered.
func NewStateRead() Operation {
	return Operation{Kind: KindRead, Namespace: []byte(stateNamespace), Key: []byte(stateKey), IsIndirect: true}
}

const stateNamespace, stateKey = "server", "state"

// IsStateRead reports whether the operation is a result of NewStateRead.
func (o *Operation) IsStateRead() bool {
	return o.IsIndirect && string(o.Namespace) == stateNamespace && string(o.Key) == stateKey
}

// ReuseOperations returns an empty slice with the memory of operations that a Handler has received, unless that is large.
func ReuseOperations(operations []Operation) []Operation {
	const maxIdleCount = 256
	if cap(operations) > maxIdleCount {
		return nil
	}
	return operations[:0]
}

// ChannelNamespace is the Namespace of publish, deliver and subscribe operations on channels.
const ChannelNamespace = "channel"

// String describes every field that is set.
func (o *Operation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s", o.Kind, o.FormatTarget())
	for _, part := range []struct {
		isSet bool
		text  string
	}{
		{o.Value.State != StateUnknown, o.Value.String()},
		{o.Previous.State != StateUnknown, "previous=" + o.Previous.String()},
		{o.Revision != 0, fmt.Sprint("revision=", o.Revision)},
		{o.PreviousRevision != 0, fmt.Sprint("previous_revision=", o.PreviousRevision)},
		{o.StoreRevision != 0, fmt.Sprint("store_revision=", o.StoreRevision)},
		{o.Delta != 0, fmt.Sprint("delta=", o.Delta)},
		{o.Length != 0, fmt.Sprint("length=", o.Length)},
		{o.Expires, "expires"},
		{o.Rejection != RejectionNone, "rejected=" + o.Rejection.String()},
		{o.IsSnapshotRead, "snapshot"},
		{o.MayBeStale, "may_be_stale"},
		{o.IsUncertain, "uncertain"},
		{o.MayBeRolledBack, "may_be_rolled_back"},
		{o.IsIndirect, "indirect"},
		{o.IsFailedUpsert, "upsert"},
	} {
		if part.isSet {
			text.WriteString(" " + part.text)
		}
	}
	return text.String()
}
