package protocol

// Isolation is the isolation level of a transaction.
type Isolation uint8

// The isolation levels.
const (
	IsolationUnknown Isolation = iota
	IsolationReadUncommitted
	IsolationReadCommitted
	IsolationRepeatableRead
	IsolationSerializable
)

func (i Isolation) String() string {
	return [...]string{"unknown", "read uncommitted", "read committed", "repeatable read", "serializable"}[i]
}

// Transaction relates a Request to a transaction that may span several requests. It is zero for
// a request outside one. A request that ends one transaction and begins the next has the first one's ID.
type Transaction struct {
	// ID counts the transactions of the connection from 1.
	ID        uint32
	Isolation Isolation
	// IsFirst marks the request that began the transaction. IsCommitted or IsAborted marks the one that ended it.
	IsFirst, IsCommitted, IsAborted bool
	// TakesSnapshot marks the request during which the server fixed the state that the connection's
	// operations with IsSnapshotRead observe, from this request on. It need not have operations.
	TakesSnapshot bool
	// MayTakeSnapshot marks the request that would have TakesSnapshot if the Isolation, which is unknown, were not the usual default.
	MayTakeSnapshot bool
}

// Rejection is the reason for which a component refused a write. The write is then a KindRead of
// the state that caused the refusal, with the Value that the refusal implies, if any.
type Rejection uint8

const (
	// RejectionNone marks every other operation.
	RejectionNone Rejection = iota
	// RejectionDuplicate means that the key or a unique value existed: SQLSTATE 23505, HTTP 409, SET NX.
	RejectionDuplicate
	// RejectionCondition means that a comparison failed: HTTP 412, an etcd compare, WATCH, an UPDATE that matched no row.
	RejectionCondition
	// RejectionSerialization means that a concurrent transaction changed the footprint: SQLSTATE 40001.
	// The read is of the current state, so it does not have IsSnapshotRead.
	RejectionSerialization
	// RejectionDeadlock means that the request waited for a lock and was chosen as the victim:
	// SQLSTATE 40P01. The read is of the lock, which existed.
	RejectionDeadlock
	// RejectionLocked means that a lock was held: NOWAIT, a lock timeout, a failed try-lock, HTTP 423.
	// The read is of the lock, which existed.
	RejectionLocked
	// RejectionConstraint means that a foreign key, check or exclusion constraint failed.
	RejectionConstraint
)

func (r Rejection) String() string {
	return [...]string{"", "duplicate", "condition", "serialization", "deadlock", "locked", "constraint"}[r]
}

// LockNamespace holds named locks, such as advisory locks. The locks of the rows of a table are in
// LockNamespace + ":" + the table's namespace, with the footprints of those rows and no Field.
//
// A request that may wait for a lock has IsBlocking and a KindLock, and the request that releases it a
// KindUnlock with the same footprint. The release_acquire edge between the two names the holder.
const LockNamespace = "lock"

// Server is what the traffic of a connection has shown of the server's identity.
type Server struct {
	// ID is equal for servers that hold the same data, and differs otherwise, as a replication ID
	// of Redis or a cluster ID of etcd does. It is empty if it is unknown.
	ID string
	// IsReplica means that the server applies the writes of another one, with a lag.
	IsReplica bool
}
