package postgres

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
)

// abortAfterTrial gives an error the effect that it has without the trial's savepoint.
const abortAfterTrial = "ROLLBACK TO reprise; RELEASE reprise; SELECT 1/0"

// A trial leaves the transaction the lock timeout that its script has set.
const (
	saveLockTimeout  = "SELECT set_config('reprise.lock_timeout', current_setting('lock_timeout'), true)"
	resetLockTimeout = "SELECT set_config('lock_timeout', current_setting('reprise.lock_timeout'), true)"
)

var trials = protocol.Trials{
	Alone: protocol.TrialSteps{
		Start: []string{"BEGIN"}, Undo: []string{"ROLLBACK"},
		Keep: []string{"COMMIT"}, KeepFailure: []string{"ROLLBACK"}, Abort: []string{"ROLLBACK"},
	},
	Nested: protocol.TrialSteps{
		Start: []string{"SAVEPOINT reprise; " + saveLockTimeout}, Undo: []string{"ROLLBACK TO reprise; RELEASE reprise"},
		Keep: []string{resetLockTimeout + "; RELEASE reprise"}, KeepFailure: []string{abortAfterTrial}, Abort: []string{abortAfterTrial},
	},
	FailAtLock: "SET LOCAL lock_timeout = 1", WaitAtLock: "SET LOCAL lock_timeout = 1000", Rollback: "ROLLBACK",
	TakeSnapshot: "SELECT", DisableSerializationChecks: "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
	CountWaiters: "SELECT DISTINCT pid FROM pg_locks WHERE NOT granted", CountRows: countRows,
	CreateCheckpoint: createCheckpoint, FormatRestore: formatRestore, ParseStartup: parseDatabaseName,
	EncodeStatement: encodeStatement, IsLockFailure: isLockFailure, IsError: isErrorReply,
}

func encodeStatement(text string) []byte {
	encoded, _ := (&pgproto3.Query{String: text}).Encode(nil) // only a message of gigabytes fails
	return encoded
}

func countRows(reply []byte) (rowCount int) {
	for _, message := range filterReply(reply) {
		if bytes.HasPrefix(message, []byte("D")) {
			rowCount++
		}
	}
	return rowCount
}

func isErrorReply(reply []byte) bool { return bytes.Contains(reply, []byte("\x00VERROR\x00")) }

func isLockFailure(reply []byte) bool { return bytes.Contains(reply, []byte("\x00C55P03\x00")) }
