package protocol

// ErrorClass is the protocol-neutral type of the error in a reply. A decoder takes it from the error's code, or from
// the server's fixed message where the protocol has no code. It is independent of the Outcome: after
// ErrorTerminated or ErrorInternal, for example, the request may have taken effect.
type ErrorClass uint8

// The classes of errors.
const (
	ErrorNone               ErrorClass = iota // a success, no reply, or a reply that no decoder understood
	ErrorOther                                // an error of none of the following classes
	ErrorInvalidRequest                       // wrong syntax, type or argument
	ErrorAuthentication                       // missing, wrong or expired credentials
	ErrorPermission                           // the user may not do that
	ErrorNotFound                             // a key, row, table or other object does not exist
	ErrorDuplicate                            // a key, unique value or object exists already
	ErrorConflict                             // a precondition or revision did not match, or HTTP 409
	ErrorSerialization                        // a concurrent transaction prevented the commit
	ErrorDeadlock                             // the request was the victim of a deadlock
	ErrorLocked                               // a lock was held, or the wait for it timed out
	ErrorForeignKey                           // a referenced row is missing, or a referencing row exists
	ErrorConstraint                           // a check, not-null, exclusion or configuration constraint failed
	ErrorTransactionAborted                   // an earlier error had aborted the transaction
	ErrorCanceled                             // a client, or in PostgreSQL also statement_timeout, canceled the request
	ErrorTimeout                              // the server or a gateway reports that its time limit passed
	ErrorExpired                              // the server had closed the idle session, and never read the request
	ErrorTerminated                           // another client or a shutdown ended the session
	ErrorConnectionLimit                      // the server has too many sessions
	ErrorRateLimit                            // the client exceeded a rate or a quota
	ErrorResources                            // the server is out of memory or disk space
	ErrorUnavailable                          // the server or its backend is starting, stopping, busy or unreachable
	ErrorReadOnly                             // a write reached a replica or a read-only transaction
	ErrorInternal                             // the server failed
)

var errorClassNames = [...]string{"", "other", "invalid_request", "authentication", "permission", "not_found", "duplicate", "conflict",
	"serialization", "deadlock", "locked", "foreign_key", "constraint", "transaction_aborted", "canceled", "timeout", "expired",
	"terminated", "connection_limit", "rate_limit", "resources", "unavailable", "read_only", "internal"}

func (c ErrorClass) String() string { return errorClassNames[c] }
