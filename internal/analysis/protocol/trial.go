package protocol

import (
	"encoding/hex"
	"regexp"
	"strconv"
	"time"
)

// SequenceNamespace + ":" + the namespace of a table holds the last ID that the table has generated.
const SequenceNamespace = "sequence"

// Trials holds the statements with which a live replay executes a request on a database, and undoes it if the reply differs.
type Trials struct {
	// Alone is for a request outside a transaction, and Nested for one inside.
	Alone, Nested TrialSteps
	// FailAtLock makes the statements of a trial fail if they would wait for a lock, and WaitAtLock makes them wait for a second.
	// WaitAtLock is empty for a server such as InnoDB, in which a locking statement uses no snapshot and keeps its locks when it is undone.
	FailAtLock, WaitAtLock string
	// Rollback ends a transaction.
	Rollback string
	// TakeSnapshot fixes the snapshot of a transaction, as any statement does before it waits for a lock. It is empty if only queries take it.
	TakeSnapshot string
	// DisableSerializationChecks, before the first query of a serializable transaction, leaves it a snapshot. It may be empty.
	DisableSerializationChecks string

	// CountWaiters returns a row for each session that waits for a lock, and CountRows counts them. They go with WaitAtLock.
	CountWaiters string
	CountRows    func(reply []byte) int

	// CreateCheckpoint copies the rows and sequences to storage of its session. The statement that FormatRestore returns, in the
	// same session, puts them all back or changes no row. It fails if any client has been active since the
	// checkpoint, other than the ownSessionCount sessions that the replay has opened and closed.
	CreateCheckpoint string
	FormatRestore    func(ownSessionCount int) string
	// ParseStartup reports whether a request opens a session, and which database a checkpoint of that session covers.
	ParseStartup func(request []byte) (database string, isStartup bool)

	// FormatSequenceQuery returns a query for ParseSequences, which covers the sequences that an insert into the table with that namespace may use.
	FormatSequenceQuery func(table string) string
	// FormatSequenceUpdate returns a statement that sets the next value of a sequence. Unless CanResetSequences, it
	// applies only to the next insert of the same session.
	FormatSequenceUpdate func(id, nextValue int64) string
	CanResetSequences    bool

	// ParseInsertID returns the first generated ID that a reply reports outside its rows, or 0. It may be nil.
	ParseInsertID func(reply []byte) int64

	// FormatStatementTimeout and ReplaceCanceledStatement are set if requests can have RoleCancellation. The latter returns a request that
	// executes the statements that reply has completed and then raises the same error, or nil if there are none.
	FormatStatementTimeout   func(timeout time.Duration) string
	ReplaceCanceledStatement func(request, reply []byte) []byte

	EncodeStatement func(text string) []byte
	// IsLockFailure reports whether a reply is the error that FailAtLock causes.
	IsLockFailure func(reply []byte) bool
	// IsUndoIncomplete reports whether the reply to the first statement of Undo says that a change has remained. It may be nil.
	IsUndoIncomplete func(reply []byte) bool
	// IsCatalogConflict reports whether a reply is an error that only the wait for a concurrent definition causes. It may be nil.
	IsCatalogConflict func(reply []byte) bool
	IsError           func(reply []byte) bool
}

// TrialConstraints is the set of the properties of a request that the statements of a trial must respect.
type TrialConstraints uint8

// The elements of TrialConstraints.
const (
	// ObservesLocks means that the reply may depend on other sessions' locks although the Action has no lock: the
	// request reads a view or a function of locks, fetches from a cursor, or runs a block with a lock function.
	ObservesLocks TrialConstraints = 1 << iota
	ReadsRowCount                  // of the previous statement
	ReadsIsolationLevel
	UsesSavepoint
	SurvivesRollback // it changes a sequence, or builds an index in several transactions
	AssignsVariable  // a user variable of MySQL, which no rollback restores
	// UpdatesVariable means that it also reads the variable's previous value, so that a second execution has another result.
	UpdatesVariable
	ReadsVariable // the value that any user variable had before the statement
)

// HasAny reports whether c and others have an element in common.
func (c TrialConstraints) HasAny(others TrialConstraints) bool { return c&others != 0 }

// TrialSteps are the statements around a request.
type TrialSteps struct {
	Start, Undo []string
	// Keep follows a reply that matches, and KeepFailure one that is an error. Abort does what a deadlock does.
	Keep, KeepFailure, Abort []string
}

// Sequence is the position of a generator of IDs.
type Sequence struct {
	ID, NextValue int64
	// IsOwned means that a column of the table uses it. NextValue is 0 unless IsReadable.
	IsOwned, IsReadable, IsWritable bool
	// Table is the namespace of some table whose column uses it, if the server tells that.
	Table string
	// Column is the column that uses it: that of the requested table if IsOwned, and otherwise that of Table.
	Column string
}

// ParseSequences takes a reply whose values have the fields of Sequence in ascending order of ID,
// as "<7 31 1 1 0 TABLE COLUMN>". TABLE and COLUMN are hexadecimal, and may be empty.
func ParseSequences(reply []byte) (sequences []Sequence) {
	pattern := regexp.MustCompile(`<(\d+) (-?\d+) (\d) (\d) (\d) ([[:xdigit:]]*) ([[:xdigit:]]*)>`)
	for _, fields := range pattern.FindAllStringSubmatch(string(reply), -1) {
		id, _ := strconv.ParseInt(fields[1], 10, 64)
		nextValue, _ := strconv.ParseInt(fields[2], 10, 64)
		table, _ := hex.DecodeString(fields[6])
		column, _ := hex.DecodeString(fields[7])
		sequences = append(sequences, Sequence{id, nextValue, fields[3] == "1", fields[4] == "1", fields[5] == "1", string(table), string(column)})
	}
	return sequences
}
