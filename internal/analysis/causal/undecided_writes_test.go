package causal_test

import (
	"slices"
	"strings"
	"testing"
)

func TestReadDecidesWhetherAWriteWasRolledBack(t *testing.T) {
	const (
		capabilities                = "\x01\x82"
		idleOK, transactionOK       = "\x00\x01\x00\x02\x00\x00\x00", "\x00\x01\x00\x03\x00\x00\x00"
		warningOK, endOfRows        = "\x00\x00\x00\x03\x00\x01\x00", "\xfe\x00\x00\x02\x00"
		matchedRow                  = "\x28Rows matched: 1  Changed: 1  Warnings: 0"
		deadlockError, timeoutError = "\xff\xbd\x04#40001Deadlock found", "\xff\xb5\x04#HY000Lock wait timeout exceeded"
		column                      = "\x03def\x00\x01t\x01t\x01v\x01v\x0c\x3f\x00\x0b\x00\x00\x00\x03\x00\x00\x00\x00\x00"
	)
	encodePackets := func(sequenceNumber byte, payloads ...string) (packets string) {
		for _, payload := range payloads {
			packets += string([]byte{byte(len(payload)), 0, 0, sequenceNumber}) + payload
			sequenceNumber++
		}
		return packets
	}
	for _, current := range []struct{ statement, reply, writer string }{
		{"ROLLBACK TO a", warningOK, "doubt"},
		{"SELECT GET_LOCK('b', 9) FROM u", deadlockError, "commit"},
		{"UPDATE u SET v = 6 WHERE id = 2", timeoutError, "commit"},
	} {
		for value, expectedWriter := range map[string]string{"5": "first", "7": current.writer} {
			s, start := newScenario(), 0
			p, q, r := s.addClients()
			for _, connected := range []client{p, q, r} {
				connected.ReceivePayload(storeSocket, encodePackets(0, "\x0a8.0\x00"+strings.Repeat("\x00", 13)+capabilities+strings.Repeat("\x00", 16)))
				connected.addExchange("", -20, -10, encodePackets(1, capabilities+strings.Repeat("\x00", 30)+"fleet\x00\x00"), encodePackets(2, idleOK))
			}
			addQuery := func(sender client, name, text string, replies ...string) {
				sender.addExchange(name, start, start+5, encodePackets(0, "\x03"+text), encodePackets(1, replies...))
				start += 10
			}
			addQuery(q, "first", "UPDATE t SET v = 5 WHERE id = 1", idleOK+matchedRow)
			addQuery(p, "begin", "BEGIN", transactionOK)
			addQuery(p, "savepoint", "SAVEPOINT a", transactionOK)
			addQuery(p, "update", "UPDATE t SET v = 7 WHERE id = 1", transactionOK+matchedRow)
			addQuery(p, "doubt", current.statement, current.reply)
			addQuery(p, "commit", "COMMIT", idleOK)
			addQuery(r, "read", "SELECT v FROM t WHERE id = 1", "\x01", column, endOfRows, "\x01"+value, endOfRows)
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
