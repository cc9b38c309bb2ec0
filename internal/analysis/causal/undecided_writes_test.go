package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/testbed/knownissue"
)

const (
	mysqlCapabilities           = "\x01\x82"
	idleOK, transactionOK       = "\x00\x01\x00\x02\x00\x00\x00", "\x00\x01\x00\x03\x00\x00\x00"
	warningOK, endOfRows        = "\x00\x00\x00\x03\x00\x01\x00", "\xfe\x00\x00\x02\x00"
	matchedRow                  = "\x28Rows matched: 1  Changed: 1  Warnings: 0"
	deadlockError, timeoutError = "\xff\xbd\x04#40001Deadlock found", "\xff\xb5\x04#HY000Lock wait timeout exceeded"
	columnDefinition            = "\x03def\x00\x01t\x01t\x01v\x01v\x0c\x3f\x00\x0b\x00\x00\x00\x03\x00\x00\x00\x00\x00"
)

func encodeMySQLPackets(sequenceNumber byte, payloads ...string) (packets string) {
	for _, payload := range payloads {
		packets += string([]byte{byte(len(payload)), 0, 0, sequenceNumber}) + payload
		sequenceNumber++
	}
	return packets
}

// newMySQLScenario returns three clients that have logged in, and a function that adds a query after the previous one.
func newMySQLScenario() (s *scenario, p, q, r client, addQuery func(sender client, name, text string, replies ...string)) {
	s = newScenario()
	start := 0
	p, q, r = s.addClients()
	for _, connected := range []client{p, q, r} {
		connected.ReceivePayload(storeSocket, encodeMySQLPackets(0, "\x0a8.0\x00"+strings.Repeat("\x00", 13)+mysqlCapabilities+strings.Repeat("\x00", 16)))
		connected.addExchange("", -20, -10, encodeMySQLPackets(1, mysqlCapabilities+strings.Repeat("\x00", 30)+"fleet\x00\x00"), encodeMySQLPackets(2, idleOK))
	}
	addQuery = func(sender client, name, text string, replies ...string) {
		sender.addExchange(name, start, start+5, encodeMySQLPackets(0, "\x03"+text), encodeMySQLPackets(1, replies...))
		start += 10
	}
	return s, p, q, r, addQuery
}

func TestReadDecidesWhetherAWriteWasRolledBack(t *testing.T) {
	for _, current := range []struct{ statement, reply, writer string }{
		{"ROLLBACK TO a", warningOK, "doubt"},
		{"SELECT GET_LOCK('b', 9) FROM u", deadlockError, "commit"},
		{"UPDATE u SET v = 6 WHERE id = 2", timeoutError, "commit"},
	} {
		for value, expectedWriter := range map[string]string{"5": "first", "7": current.writer} {
			s, p, q, r, addQuery := newMySQLScenario()
			addQuery(q, "first", "UPDATE t SET v = 5 WHERE id = 1", idleOK+matchedRow)
			addQuery(p, "begin", "BEGIN", transactionOK)
			addQuery(p, "savepoint", "SAVEPOINT a", transactionOK)
			addQuery(p, "update", "UPDATE t SET v = 7 WHERE id = 1", transactionOK+matchedRow)
			addQuery(p, "doubt", current.statement, current.reply)
			addQuery(p, "commit", "COMMIT", idleOK)
			addQuery(r, "read", "SELECT v FROM t WHERE id = 1", "\x01", columnDefinition, endOfRows, "\x01"+value, endOfRows)
			edges := slices.DeleteFunc(s.describeEdgeKeys(t), func(edge string) bool { return !strings.Contains(edge, " -> read write_read ") })
			if value == "7" { // the earlier write precedes the read in any case
				edges = slices.DeleteFunc(edges, func(edge string) bool { return strings.HasPrefix(edge, "first -> ") })
			}
			if len(edges) != 1 || !strings.HasPrefix(edges[0], expectedWriter+" -> ") {
				t.Errorf("after %s, the read of %s has the edges %q, expected one from %s", current.statement, value, edges, expectedWriter)
			}
		}
	}
}

func TestWriteWithoutAKeyExplainsAReadAfterAPossibleRollback(t *testing.T) {
	for _, current := range []struct{ statement, reply, value, expectedWriters string }{
		{"ROLLBACK TO a", warningOK, "7", "wide"},
		{"UPDATE u SET v = 6 WHERE id = 2", timeoutError, "0", "commit wide"},
	} {
		s, p, q, r, addQuery := newMySQLScenario()
		addQuery(p, "begin", "BEGIN", transactionOK)
		addQuery(p, "savepoint", "SAVEPOINT a", transactionOK)
		addQuery(p, "update", "UPDATE t SET v = 7 WHERE id = 1", transactionOK+matchedRow)
		addQuery(p, "doubt", current.statement, current.reply)
		addQuery(p, "commit", "COMMIT", idleOK)
		addQuery(q, "wide", "UPDATE t SET v = "+current.value+" WHERE id < 2", idleOK+matchedRow)
		addQuery(r, "read", "SELECT v FROM t WHERE id = 1", "\x01", columnDefinition, endOfRows, "\x01"+current.value, endOfRows)
		var writers []string
		edges := s.describeEdgeKeys(t)
		for _, edge := range edges {
			if writer, _, isFound := strings.Cut(edge, " -> read write_read "); isFound {
				writers = append(writers, writer)
			}
		}
		if slices.Sort(writers); strings.Join(slices.Compact(writers), " ") != current.expectedWriters {
			t.Errorf("after %s, expected the writers %q of the read, got the edges %q", current.statement, current.expectedWriters, edges)
		}
	}
}

func TestWriteWithoutAKeyDoesNotRefuteACommitAfterALockTimeout(t *testing.T) {
	s, p, q, r, addQuery := newMySQLScenario()
	addQuery(p, "begin", "BEGIN", transactionOK)
	addQuery(p, "first", "UPDATE t SET v = 7 WHERE id = 1", transactionOK+matchedRow)
	addQuery(p, "second", "UPDATE w SET v = 9 WHERE id = 1", transactionOK+matchedRow)
	addQuery(p, "timeout", "UPDATE u SET v = 6 WHERE id = 2", timeoutError)
	addQuery(p, "commit", "COMMIT", idleOK)
	addQuery(q, "wide", "UPDATE t SET v = 0", idleOK+matchedRow)
	addQuery(r, "changed", "SELECT v FROM t WHERE id = 1", "\x01", columnDefinition, endOfRows, "\x010", endOfRows)
	addQuery(r, "kept", "SELECT v FROM w WHERE id = 1", "\x01", columnDefinition, endOfRows, "\x019", endOfRows)
	if edges := s.describeEdges(t); !slices.ContainsFunc(edges, func(edge string) bool { return strings.HasPrefix(edge, "commit -> kept write_read proven") }) {
		t.Errorf("expected a proven edge from the commit to the read of 9, got %q", edges)
	}
}

func TestRolledBackIncrementHasNoEdge(t *testing.T) {
	s, p, q, r, addQuery := newMySQLScenario()
	addQuery(q, "first", "UPDATE t SET v = v + 1 WHERE id = 1", idleOK+matchedRow)
	addQuery(p, "begin", "BEGIN", transactionOK)
	addQuery(p, "temporary", "CREATE TEMPORARY TABLE scratch (id int)", transactionOK)
	addQuery(p, "savepoint", "SAVEPOINT a", transactionOK)
	addQuery(p, "update", "UPDATE t SET v = v + 10 WHERE id = 1", transactionOK+matchedRow)
	addQuery(p, "rollback", "ROLLBACK TO a", warningOK)
	addQuery(p, "commit", "COMMIT", idleOK)
	addQuery(r, "read", "SELECT v FROM t WHERE id = 1", "\x01", columnDefinition, endOfRows, "\x012", endOfRows)
	var err error
	for _, edge := range s.describeEdgeKeys(t) {
		if writer, _, isFound := strings.Cut(edge, " -> read write_read "); isFound && writer != "first" {
			err = fmt.Errorf("the rolled-back write has the edge %q", edge)
		}
	}
	knownissue.ExpectFailure(t, "rolled-back-increment-has-edge", "rollback -> read write_read", err)
}
