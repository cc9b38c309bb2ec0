package protocol

import "strings"

// Action is the set of things that a request asks for, whether or not the component did them. A decoder takes
// it from the grammar of its protocol, never from words in a key, a value or an undecoded payload.
// The empty set means that the decoder does not know. A request with several statements has their union.
type Action uint32

// The elements of an Action.
const (
	ActionQuery      Action = 1 << iota // returns stored data
	ActionAggregate                     // with ActionQuery: a result is computed from many rows or elements, as a count is
	ActionStatus                        // returns the server's own state, settings or schema
	ActionInsert                        // creates a row, key or element; with ActionUpdate it is an upsert
	ActionUpdate                        // replaces or changes a value
	ActionRelative                      // with ActionUpdate: the new value is computed from stored data, as by INCR
	ActionDelete                        // removes a row, key or element
	ActionDefine                        // changes the schema, the users or the server's settings
	ActionScript                        // runs code in the server: a script, a procedure or an unknown function
	ActionLock                          // takes a named or advisory lock, or that of a configuration
	ActionLockRows                      // locks the rows that a query returns
	ActionSkipLocked                    // with ActionLockRows: omits the rows that others have locked
	ActionLockTable                     // locks or rebuilds whole tables
	ActionUnlock                        // releases an ActionLock or ActionLockTable
	ActionBegin                         // starts a transaction, or enters a device's configuration mode
	ActionCommit                        // commits a transaction or a candidate configuration
	ActionRollback                      // discards a transaction, a part of it, or a candidate configuration
	ActionPublish                       // sends a message to subscribers
	ActionSubscribe                     // starts or ends a subscription or a watch stream
	ActionLogin                         // opens or authenticates a session
	ActionSession                       // concerns only its own session: a setting, a ping, a preparation
	ActionLogout                        // ends its own session
	ActionCancel                        // cancels the statement of another session
	ActionTerminate                     // ends other sessions, or stops or restarts the server

	// ActionsThatWrite is the union of the actions that may change stored data at once.
	ActionsThatWrite = ActionInsert | ActionUpdate | ActionDelete | ActionDefine | ActionScript | ActionCommit
)

var actionNames = [...]string{"query", "aggregate", "status", "insert", "update", "relative", "delete", "define", "script", "lock",
	"lock_rows", "skip_locked", "lock_table", "unlock", "begin", "commit", "rollback", "publish", "subscribe", "login", "session",
	"logout", "cancel", "terminate"}

// HasAny reports whether a and others have an element in common.
func (a Action) HasAny(others Action) bool { return a&others != 0 }

// IsReadOnly reports whether the request is known to ask only for data or status, without a lock.
func (a Action) IsReadOnly() bool {
	const reads = ActionQuery | ActionStatus
	return a.HasAny(reads) && a&^(reads|ActionAggregate|ActionSession|ActionBegin) == 0
}

// String joins the names of the elements with "+".
func (a Action) String() string {
	var names []string
	for index, name := range actionNames {
		if a.HasAny(1 << index) {
			names = append(names, name)
		}
	}
	return strings.Join(names, "+")
}

var actionsByKind = [...]Action{
	KindRead: ActionQuery, KindWrite: ActionInsert | ActionUpdate, KindDelete: ActionDelete, KindCompareAndSet: ActionUpdate,
	KindCounter: ActionUpdate | ActionRelative, KindAppend: ActionUpdate | ActionRelative, KindPush: ActionInsert,
	KindPop: ActionQuery | ActionDelete, KindPublish: ActionPublish, KindLock: ActionLock, KindUnlock: ActionUnlock,
	KindExpire: ActionUpdate, KindSubscribe: ActionSubscribe, KindUnsubscribe: ActionSubscribe,
}

// DeriveAction returns the Action of a request that attempts operations. Indirect ones do not count.
func DeriveAction(operations []Operation) (action Action) {
	for index := range operations {
		if !operations[index].IsIndirect {
			action |= actionsByKind[operations[index].Kind]
		}
	}
	return action
}
