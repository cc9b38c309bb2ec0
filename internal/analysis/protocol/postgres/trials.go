package postgres

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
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
	FormatSequenceQuery: formatSequenceQuery, FormatSequenceUpdate: formatSequenceUpdate, CanResetSequences: true,
	FormatStatementTimeout: formatStatementTimeout, ReplaceCanceledStatement: replaceCanceledStatement,
	EncodeStatement: encodeStatement, IsLockFailure: isLockFailure, IsError: isErrorReply, IsCatalogConflict: isCatalogConflict,
}

// formatSequenceQuery skips a sequence that another session has locked. A cached sequence cannot be reset, since each session has its own range.
func formatSequenceQuery(table string) string {
	return fmt.Sprintf(`SET LOCAL lock_timeout = 1; DO $reprise$ DECLARE listed record; next_value numeric; result text := ''; BEGIN
	FOR listed IN WITH tables AS (SELECT oid FROM pg_class WHERE relname = substring(convert_from(decode('%x', 'hex'), 'UTF8') FROM '[^.]*$')::name
				AND current_database() || '.' || relname = convert_from(decode('%[1]x', 'hex'), 'UTF8'))
			SELECT seqrelid AS id, seqincrement AS increment, seqstart AS start, has_sequence_privilege(seqrelid, 'SELECT, USAGE') AS is_readable,
				has_sequence_privilege(seqrelid, 'UPDATE') AND seqcache = 1 AND seqincrement > 0 AS is_writable,
				seqrelid IN (SELECT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid IN (TABLE tables) AND classid = refclassid AND deptype = 'i'
					UNION ALL SELECT refobjid FROM pg_depend JOIN pg_attrdef a ON classid = 'pg_attrdef'::regclass AND objid = a.oid WHERE adrelid IN (TABLE tables)) AS is_owned,
				(SELECT encode(convert_to(current_database() || '.' || relname, 'UTF8'), 'hex') FROM pg_class WHERE oid = coalesce(
					(SELECT min(refobjid) FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = seqrelid AND refclassid = classid AND deptype IN ('i', 'a')),
					(SELECT min(adrelid) FROM pg_depend JOIN pg_attrdef a ON classid = 'pg_attrdef'::regclass AND objid = a.oid
						WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid))) AS table_name,
				(SELECT encode(convert_to(attname, 'UTF8'), 'hex') FROM pg_attribute WHERE (attrelid, attnum) IN (
					SELECT refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = seqrelid AND deptype = 'i'
					UNION ALL SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef a ON classid = 'pg_attrdef'::regclass AND objid = a.oid
						WHERE refclassid = 'pg_class'::regclass AND refobjid = seqrelid)
					ORDER BY attrelid NOT IN (TABLE tables), attrelid LIMIT 1) AS column_name
			FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid AND relpersistence <> 't' ORDER BY seqrelid LOOP
		BEGIN
			next_value := 0;
			IF listed.is_readable THEN next_value := pg_sequence_last_value(listed.id)::numeric + listed.increment; END IF;
			IF next_value IS NULL AND has_sequence_privilege(listed.id, 'SELECT') THEN EXECUTE 'SELECT last_value FROM ' || listed.id::regclass INTO next_value; END IF;
			result := result || '<' || concat_ws(' ', listed.id, coalesce(next_value, listed.start), listed.is_owned::int, listed.is_readable::int,
				(listed.is_readable AND listed.is_writable AND next_value IS NOT NULL)::int,
				coalesce(listed.table_name, ''), coalesce(listed.column_name, '')) || '>';
		EXCEPTION WHEN OTHERS THEN END;
	END LOOP;
	PERFORM set_config('reprise.sequences', result, true);
END $reprise$; SELECT current_setting('reprise.sequences')`, table)
}

func formatSequenceUpdate(id, nextValue int64) string {
	return fmt.Sprintf(`SELECT CASE WHEN %[2]d - seqincrement >= seqmin THEN setval(seqrelid, %[2]d - seqincrement) ELSE setval(seqrelid, %[2]d, false) END
	FROM pg_sequence WHERE seqrelid = %[1]d`, id, nextValue)
}

func formatStatementTimeout(timeout time.Duration) string {
	return fmt.Sprint("SET LOCAL statement_timeout = ", timeout.Milliseconds())
}

func replaceCanceledStatement(request, reply []byte) []byte {
	const raiseCancellation = "DO $$BEGIN RAISE query_canceled; END$$"
	completeCount := len(slices.DeleteFunc(filterReply(reply), func(message []byte) bool { return !bytes.HasPrefix(message, []byte("C")) }))
	for rest := request; len(rest) > 0 && completeCount > 0; {
		start := len(request) - len(rest)
		messageType, body, next := cutMessage(rest)
		if rest = next; messageType == 'Q' { // any further messages are the data of COPY, which a server otherwise ignores
			complete := syntax.CutStatements(string(bytes.TrimSuffix(body, []byte{0})), syntax.Dialect{}, completeCount)
			return slices.Concat(request[:start], encodeStatement(complete+"\n;"+raiseCancellation), rest)
		}
		if messageType == 'E' {
			if completeCount--; completeCount == 0 {
				replaced := slices.Clone(request[:len(request)-len(rest)])
				for _, message := range []pgproto3.FrontendMessage{&pgproto3.Parse{Query: raiseCancellation}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}} {
					replaced, _ = message.Encode(replaced) // only a message of gigabytes fails
				}
				return replaced
			}
		}
	}
	return nil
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

// isCatalogConflict relies on a message that the server does not translate.
func isCatalogConflict(reply []byte) bool {
	return bytes.Contains(reply, []byte("\x00Mtuple concurrently ")) || bytes.Contains(reply, []byte("\x00C23505\x00")) && bytes.Contains(reply, []byte("\x00spg_catalog\x00"))
}

func isLockFailure(reply []byte) bool { return bytes.Contains(reply, []byte("\x00C55P03\x00")) }
