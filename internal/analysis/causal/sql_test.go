package causal_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"
)

const postgresAddress = "10.0.0.100:5432"

func encodePostgresMessage(kind, body string) string {
	return kind + string(binary.BigEndian.AppendUint32(nil, uint32(len(body)+4))) + body
}

// sqlClient is a script that is connected to PostgreSQL.
type sqlClient struct {
	client
	status   string
	duration int // of each statement, in milliseconds
}

func (s *scenario) addSQLClient(name string) *sqlClient {
	added := &sqlClient{s.addClient(name, "10.0.0.1", postgresAddress), "I", 5}
	added.addExchange("startup", -20, -10, encodePostgresMessage("", "\x00\x03\x00\x00user\x00db\x00\x00"),
		encodePostgresMessage("R", "\x00\x00\x00\x00")+encodePostgresMessage("Z", "I"))
	return added
}

// addStatement adds a statement. It returns one row with one column if value is not empty, and otherwise changes one row.
func (c *sqlClient) addStatement(name string, start int, text, value string) {
	verb, _, _ := strings.Cut(text, " ")
	var reply string
	if value != "" {
		reply = encodePostgresMessage("T", "\x00\x01v\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x17\x00\x04\xff\xff\xff\xff\x00\x00") +
			encodePostgresMessage("D", "\x00\x01"+string(binary.BigEndian.AppendUint32(nil, uint32(len(value))))+value)
	}
	switch verb {
	case "BEGIN":
		c.status = "T"
	case "COMMIT":
		c.status = "I"
	default:
		verb += " 1"
	}
	c.addExchange(name, start, start+c.duration, encodePostgresMessage("Q", text+"\x00"), reply+encodePostgresMessage("C", verb+"\x00")+encodePostgresMessage("Z", c.status))
}

// addTransactionAroundWrites makes the second read of a row in one transaction return secondValue, after a write of 5.
func addTransactionAroundWrites(secondValue string) *scenario {
	s := newScenario()
	reader, writer := s.addSQLClient("reader"), s.addSQLClient("writer")
	reader.addStatement("begin", 0, "BEGIN", "")
	reader.addStatement("first", 10, "SELECT v FROM t WHERE id = 1", "0")
	writer.addStatement("update", 20, "UPDATE t SET v = 5 WHERE id = 1", "")
	writer.addStatement("other", 30, "UPDATE u SET w = 6 WHERE id = 2", "")
	if secondValue != "" {
		reader.addStatement("second", 40, "SELECT v FROM t WHERE id = 1", secondValue)
	}
	reader.addStatement("sum", 50, "SELECT sum(w) FROM u", "9")
	return s
}

func TestDefaultIsolationLevelIsLearnedFromValues(t *testing.T) {
	addTransactionAroundWrites("0").requireEdges(t, "first -> update read_write likely") // it implies "first -> other"
	addTransactionAroundWrites("5").requireEdges(t, "first -> update read_write likely", "update -> second write_read proven", "other -> sum write_read likely")
	addTransactionAroundWrites("").requireEdges(t, "first -> update read_write likely", "other -> sum write_read guess")
}

func TestTablesThatShareRowsAreOrdered(t *testing.T) {
	for _, test := range []struct {
		table, value string
		isAlias      bool
	}{{"active", "5", true}, {"active", "6", false}, {"ports_2027", "", true}, {"v_ports", "", true}, {"ports_2027", "6", false}, {"devices", "", false}} {
		s := newScenario()
		p, q := s.addSQLClient("p"), s.addSQLClient("q")
		p.addStatement("base", 0, "UPDATE ports SET v = 5 WHERE id = 1", "")
		if test.value != "" {
			q.addStatement("read", 10, "SELECT v FROM "+test.table+" WHERE id = 1", test.value)
		}
		q.addStatement("through", 20, "UPDATE "+test.table+" SET v = 7 WHERE id = 2", "")
		p.addStatement("sum", 30, "SELECT sum(v) FROM ports", "12")
		expected := []string{"through -> sum write_read likely", "base -> through write_write likely"}
		if test.value != "" {
			expected[1] = "base -> read write_read likely"
		}
		if !test.isAlias {
			expected = nil
		}
		s.requireEdges(t, expected...)
	}
}

func TestValueOfAWaitingStatementProvesNothing(t *testing.T) {
	s := newScenario()
	reader, writer := s.addSQLClient("reader"), s.addSQLClient("writer")
	reader.addStatement("initial", 0, "SELECT v FROM t WHERE id = 1", "0")
	writer.duration = 50
	writer.addStatement("update", 10, "UPDATE t SET v = 5 WHERE id = 1", "")
	reader.addStatement("read", 20, "SELECT v FROM t WHERE id = 1", "5")
	s.requireEdges(t, "initial -> update read_write likely", "update -> read write_read guess")
}

func TestSequenceDoesNotProveTheOrderOfOverlappingCalls(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("early", 0, "SELECT nextval('s')", "100")
	q.addStatement("late", 3, "SELECT nextval('s')", "99")
	s.requireEdges(t, "late -> early chain guess")
}

func TestStatementThatWaitedFollowsTheEndOfTheTransaction(t *testing.T) {
	for _, test := range []struct {
		held, waiting, value string
		duration             int
		isOrdered            bool
	}{
		{"SELECT v FROM t WHERE id = 1 FOR SHARE", "UPDATE t SET v = 1 WHERE id = 1", "", 86, true},
		{"SELECT v FROM t WHERE id = 1 FOR SHARE", "UPDATE t SET v = 1 WHERE id = 1", "", 500, false},
		{"SELECT v FROM t WHERE id = 1 FOR SHARE", "SELECT sum(v) FROM t", "1", 86, false},
		{"LOCK t", "SELECT sum(v) FROM t", "1", 86, true},
	} {
		s := newScenario()
		holder, waiter := s.addSQLClient("holder"), s.addSQLClient("waiter")
		holder.addStatement("begin", 0, "BEGIN", "")
		holder.addStatement("hold", 10, test.held, map[bool]string{true: "0"}[strings.HasPrefix(test.held, "SELECT")])
		waiter.duration = test.duration
		waiter.addStatement("wait", 20, test.waiting, test.value)
		holder.addStatement("commit", 100, "COMMIT", "")
		if edges := s.describeEdges(t); slices.Contains(edges, "commit -> wait release_acquire guess") != test.isOrdered {
			t.Errorf("%+v has the edges %q", test, edges)
		}
	}
}

func TestValueThatAnotherRowReceivedProvesNothing(t *testing.T) {
	s := newScenario()
	reader, writer := s.addSQLClient("reader"), s.addSQLClient("writer")
	reader.addStatement("initial", 0, "SELECT v FROM t WHERE id = 1", "0")
	writer.addStatement("twin", 10, "UPDATE t SET v = 5 WHERE id = 2", "")
	reader.duration = 50
	reader.addStatement("read", 20, "SELECT v FROM t WHERE id = 1", "5")
	writer.addStatement("update", 30, "UPDATE t SET v = 5 WHERE id = 1", "")
	s.requireEdges(t, "initial -> update read_write likely", "update -> read write_read guess")
}

func TestNotificationOfATriggerFollowsTheWrite(t *testing.T) {
	s := newScenario()
	listener, writer := s.addSQLClient("listener"), s.addSQLClient("writer")
	listener.addStatement("listen", 0, "LISTEN changes", "")
	writer.addStatement("update", 10, "UPDATE t SET v = 5 WHERE id = 1", "")
	s.nameAccess("event", listener.ReceivePayload(storeSocket, encodePostgresMessage("A", "\x00\x00\x00\x01changes\x00t\x00")))
	s.requireEdges(t, "update -> event message guess")
}

func TestQueryOfWritingTransactionPrecedesLaterWrites(t *testing.T) {
	s := newScenario()
	reader, writer := s.addSQLClient("reader"), s.addSQLClient("writer")
	reader.addStatement("begin", 0, "BEGIN ISOLATION LEVEL REPEATABLE READ", "")
	reader.addStatement("snapshot", 10, "UPDATE u SET w = 6 WHERE id = 2", "")
	writer.addStatement("unseen", 20, "UPDATE t SET v = 5 WHERE id = 1", "")
	reader.addStatement("query", 30, "SELECT v FROM t WHERE id = 1", "0")
	writer.addStatement("later", 40, "UPDATE t SET v = 6 WHERE id = 1", "")
	s.requireEdges(t, "snapshot -> unseen read_write likely", "query -> later read_write likely")
}

func TestClosedConnectionReleasesItsLocks(t *testing.T) {
	s := newScenario()
	holder, waiter := s.addSQLClient("holder"), s.addSQLClient("waiter")
	holder.addStatement("begin", 0, "BEGIN", "")
	holder.addStatement("lock", 10, "UPDATE t SET v = 1 WHERE id = 1", "")
	waiter.duration = 40
	waiter.addStatement("begin-other", 0, "BEGIN", "")
	waiter.addStatement("wait", 50, "UPDATE t SET v = 2 WHERE id = 1", "")
	s.nameAccess("exit", holder.SetTime(time.Second+85*time.Millisecond).ExitProcess(1))
	s.requireEdges(t, "exit -> wait release_acquire guess") // no reply shows when the server released it
}

// The agent sees the end of a killed process only after the server has.
func TestKilledHolderReleasesItsLocksBeforeItsEndIsSeen(t *testing.T) {
	s := newScenario()
	holder, waiter := s.addSQLClient("holder"), s.addSQLClient("waiter")
	holder.addStatement("lock", 10, "SELECT pg_advisory_lock(4)", " ")
	waiter.duration = 40
	waiter.addStatement("wait", 50, "SELECT pg_advisory_lock(4)", " ")
	s.nameAccess("kill", holder.SetTime(time.Second+85*time.Millisecond).SendSignal(holder.Process, 9))
	holder.SetTime(2 * time.Second).EndProcess(9)
	s.requireEdges(t, "kill -> wait release_acquire guess")
}

func TestQueryWithoutTableFollowsWrite(t *testing.T) {
	for _, query := range []string{"SELECT to_regclass('ports')", "SHOW max_connections", "SET ROLE operator", "PREPARE a AS SELECT 1 FROM ports"} {
		s := newScenario()
		p, q := s.addSQLClient("p"), s.addSQLClient("q")
		p.addStatement("write", 10, "CREATE TABLE ports (id int)", "")
		q.addStatement("query", 50, query, "1")
		s.findEdge(t, "write", "query")
	}
}
