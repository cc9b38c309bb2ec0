package sql

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the operations in testdata/*.txt")

// parseReply reads "COUNT", "COUNT | a b | c d" with the rows, or the name of a rejection.
func parseReply(text string) Execution {
	parts := strings.Split(text, " | ")
	execution := Execution{RowCount: -1}
	if count, err := strconv.Atoi(parts[0]); err == nil {
		execution.RowCount = count
	} else if text == "warning" {
		execution.HasWarnings = true
	} else if text != "" {
		execution.Failure = &Failure{InvolvesTransaction: strings.HasSuffix(text, " transaction")}
		for rejection := protocol.RejectionDuplicate; rejection <= protocol.RejectionConstraint; rejection++ {
			if strings.HasPrefix(text, rejection.String()) {
				execution.Failure.Rejection = rejection
			}
		}
	}
	for _, values := range parts[1:] {
		var added []Datum
		for value := range strings.FieldsSeq(values) {
			if added = append(added, Datum{value, ClassText}); value == "NULL" {
				added[len(added)-1].Class = ClassNull
			}
		}
		execution.Rows = append(execution.Rows, added)
	}
	return execution
}

// runRequest executes "SQL => REPLY" as a decoder would, and describes the request.
func runRequest(session *Session, line string) string {
	text, reply, _ := strings.Cut(line, " => ")
	request := &protocol.Request{Outcome: protocol.OutcomeAcknowledged}
	session.StartRequest(request)
	execution := parseReply(reply)
	for _, instance := range syntax.Parse(text, session.Dialect) {
		current := execution
		current.Instance = instance
		session.Execute(&current)
	}
	if hasError := execution.Failure != nil; !session.IsInTransaction() || hasError && strings.HasPrefix(text, "COMMIT") {
		session.EndTransaction(!hasError)
	} else if hasError && !session.Dialect.IsMySQL {
		session.AbortSubtransaction()
	}
	session.FinishRequest(execution.Failure != nil)
	var description strings.Builder
	if request.Transaction.TakesSnapshot {
		description.WriteString("    takes the snapshot\n")
	}
	for _, operation := range request.Operations {
		if schema, _, hasSchema := strings.Cut(operation.KeyColumns, "."); hasSchema {
			fmt.Fprintf(&description, "    %s in schema %s\n", &operation, schema)
		} else {
			fmt.Fprintf(&description, "    %s\n", &operation)
		}
	}
	return description.String()
}

func newTestSession(isMySQL bool) *Session {
	return &Session{Database: "db", Dialect: syntax.Dialect{IsMySQL: isMySQL, HasBackslashEscapes: isMySQL}}
}

// In a transcript, a line that starts with # begins a session, and the indented lines are the operations of the request above them.
func TestTranscripts(t *testing.T) {
	for path, isMySQL := range map[string]bool{"testdata/postgres.txt": false, "testdata/mysql.txt": true} {
		expected, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var actual strings.Builder
		var session *Session
		for line := range strings.Lines(string(expected)) {
			switch line[0] {
			case ' ':
			case '#', '\n':
				session = newTestSession(isMySQL)
				actual.WriteString(line)
			default:
				actual.WriteString(line + runRequest(session, strings.TrimSpace(line)))
			}
		}
		if *shouldUpdate {
			err = os.WriteFile(path, []byte(actual.String()), 0o644)
		}
		if err != nil || !*shouldUpdate && actual.String() != string(expected) {
			t.Errorf("%s differs (%v); actual:\n%s", path, err, &actual)
		}
	}
}

func TestLargeTransactionBecomesOneWideWrite(t *testing.T) {
	session := newTestSession(false)
	runRequest(session, "BEGIN")
	for id := range maxUncommittedCount {
		runRequest(session, fmt.Sprintf("UPDATE t SET v = 1 WHERE id = %d => 1", id))
	}
	if committed := runRequest(session, "COMMIT"); strings.Count(committed, "    write ") > maxUncommittedCount+3 || strings.Count(committed, "write * uncertain\n") != 1 {
		t.Errorf("the commit has %d writes, expected at most %d and one of the component", strings.Count(committed, "    write "), maxUncommittedCount+3)
	}
}

func TestSessionAfterGapMayCommitAnything(t *testing.T) {
	resumed := newTestSession(false).ResumeAfterGap()
	const query = "SELECT v FROM t WHERE id = 1 => 1 | 7"
	expected := "    read db.t:id=1[v] may_be_stale\n    write * uncertain\n    read db.t:id=1[v] \"7\"\n"
	if actual := runRequest(&resumed, query) + runRequest(&resumed, query); actual != expected {
		t.Errorf("actual:\n%sexpected:\n%s", actual, expected)
	}
}

// Comments do not change the meaning of a text, and no text or reply makes the parser or the session panic.
func FuzzSQL(f *testing.F) {
	for path, isMySQL := range map[string]bool{"testdata/postgres.txt": false, "testdata/mysql.txt": true} {
		transcript, _ := os.ReadFile(path)
		for line := range strings.Lines(string(transcript)) {
			if line[0] > '#' {
				f.Add(strings.TrimSpace(line), isMySQL)
			}
		}
	}
	f.Fuzz(func(t *testing.T, line string, isMySQL bool) {
		describe := func(line string) string {
			session := newTestSession(isMySQL)
			return runRequest(session, line) + runRequest(session, "BEGIN") + runRequest(session, line) + runRequest(session, line) + runRequest(session, "COMMIT")
		}
		if plain, commented := describe(line), describe("/* ; */ -- '\n"+line); plain != commented && !strings.HasPrefix(line, "COMMIT") {
			t.Errorf("%q gives\n%s and after comments\n%s", line, plain, commented)
		}
	})
}

func BenchmarkStatement(b *testing.B) {
	session, execution := newTestSession(false), parseReply("1 | 3 10 core")
	for b.Loop() {
		session.StartRequest(&protocol.Request{})
		execution.Instance = syntax.Parse("SELECT port.id AS port_id, port.vlan AS port_vlan, port.name AS port_name FROM port WHERE port.id = 3", session.Dialect)[0]
		session.Execute(&execution)
		session.EndTransaction(true)
		session.FinishRequest(false)
	}
}

func TestReplaceDiscardsEarlierWritesOfItsRow(t *testing.T) {
	session := newTestSession(true)
	for _, line := range []string{"BEGIN", "UPDATE t SET v = 2 WHERE id = 1 => 1", "REPLACE INTO t (id) VALUES (1) => 2"} {
		runRequest(session, line)
	}
	if committed := runRequest(session, "COMMIT"); strings.Contains(committed, `[v] "2"`) {
		t.Errorf("the commit writes a value that REPLACE has reset:\n%s", committed)
	}
}

func TestFailedMySQLStatementMayHavePartlyApplied(t *testing.T) {
	for text, expected := range map[string]bool{"DROP TABLE t, missing": true, "INSERT INTO t VALUES (2), (1)": true, "INSERT INTO t VALUES (1)": false, "SELECT v FROM t": false} {
		session, request := newTestSession(true), &protocol.Request{}
		session.StartRequest(request)
		session.Execute(&Execution{Instance: syntax.Parse(text, session.Dialect)[0], Failure: &Failure{}})
		if mayHaveWritten := len(request.PossibleOperations) > 0; mayHaveWritten != expected {
			t.Errorf("%s may have written: %t, expected %t", text, mayHaveWritten, expected)
		}
	}
}
