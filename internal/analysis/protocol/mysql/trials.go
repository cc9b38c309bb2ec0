package mysql

import (
	"encoding/binary"
	"fmt"
	"strings"

	"reprise/internal/analysis/protocol"
)

// A trial leaves the session the lock timeout that its script has set.
const (
	saveLockTimeout  = "SET @reprise_lock_timeout = @@innodb_lock_wait_timeout, @reprise_table_timeout = @@lock_wait_timeout"
	resetLockTimeout = "SET innodb_lock_wait_timeout = @reprise_lock_timeout, lock_wait_timeout = @reprise_table_timeout"
)

var trials = protocol.Trials{
	Alone: protocol.TrialSteps{
		Start: []string{"BEGIN", saveLockTimeout}, Undo: []string{"ROLLBACK", resetLockTimeout},
		Keep: []string{"COMMIT", resetLockTimeout}, KeepFailure: []string{"ROLLBACK", resetLockTimeout}, Abort: []string{"ROLLBACK", resetLockTimeout},
	},
	Nested: protocol.TrialSteps{
		Start: []string{"SAVEPOINT reprise", saveLockTimeout}, Undo: []string{"ROLLBACK TO reprise", resetLockTimeout},
		Keep: []string{resetLockTimeout}, KeepFailure: []string{resetLockTimeout}, Abort: []string{"ROLLBACK", resetLockTimeout},
	},
	CreateCheckpoint: createCheckpoint, FormatRestore: formatRestore, ParseStartup: parseStartup,
	FailAtLock: "SET innodb_lock_wait_timeout = 0, lock_wait_timeout = 0", Rollback: "ROLLBACK",
	FormatSequenceQuery: formatSequenceQuery, FormatSequenceUpdate: formatSequenceUpdate, ParseInsertID: parseInsertID,
	EncodeStatement: encodeStatement, IsLockFailure: isLockFailure, IsError: isErrorReply, IsUndoIncomplete: hasWarning,
}

// formatSequenceQuery returns a statement that MySQL refuses, which caches the column auto_increment.
func formatSequenceQuery(table string) string {
	schema, name, _ := strings.Cut(table, ".")
	return fmt.Sprintf(`SET STATEMENT lock_wait_timeout = 0 FOR SELECT CONCAT('<0 ', auto_increment, ' 1 1 1  ', COALESCE((
		SELECT HEX(LOWER(column_name)) FROM information_schema.columns
		WHERE table_schema = _utf8 x'%x' AND table_name = _utf8 x'%x' AND extra LIKE '%%auto_increment%%' LIMIT 1), ''), '>')
	FROM information_schema.tables WHERE table_schema = _utf8 x'%[1]x' AND table_name = _utf8 x'%[2]x'`, schema, name)
}

func formatSequenceUpdate(_, nextValue int64) string {
	return fmt.Sprint("SET insert_id = ", nextValue)
}

func parseInsertID(reply []byte) int64 {
	if len(reply) <= headerSize || reply[headerSize] != markerOK {
		return 0
	}
	fields := reader{content: reply[headerSize+1:]}
	if fields.takeLength() == 0 { // the row count
		return 0
	}
	return int64(fields.takeLength())
}

// encodeStatement requires a connection without query attributes.
func encodeStatement(text string) []byte {
	return append(append(binary.LittleEndian.AppendUint32(nil, uint32(1+len(text))), commandQuery), text...)
}

func isErrorReply(reply []byte) bool {
	return len(reply) > headerSize && reply[headerSize] == markerError
}

func isLockFailure(reply []byte) bool {
	packets := filterReply(commandQuery, reply)
	return len(packets) > 0 && string(packets[len(packets)-1]) == string(binary.LittleEndian.AppendUint16([]byte{markerError}, codeLockWaitTimeout))
}

// hasWarning takes an OK packet. A rollback warns only of a table without transactions.
func hasWarning(reply []byte) bool {
	const warningCountOffset = headerSize + 5 // after the marker, two zero counts and the status
	return len(reply) > warningCountOffset && reply[headerSize] == markerOK && reply[warningCountOffset] != 0
}
