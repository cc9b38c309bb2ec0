package causal_test

import (
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/infer"
)

// In each of these recordings "first" took effect before "second", although a value suggests the opposite.

func (s *scenario) requireNoConfidentReversal(t *testing.T) {
	t.Helper()
	hasEdge := false
	for _, edge := range s.describeEdges(t) {
		isReversed := strings.HasPrefix(edge, "second -> first ")
		if hasEdge = hasEdge || isReversed || strings.HasPrefix(edge, "first -> second "); isReversed && !strings.HasSuffix(edge, infer.Guess.String()) {
			t.Errorf("the edge %q is reversed", edge)
		}
	}
	if !hasEdge {
		t.Error("the two requests have no edge")
	}
}

func TestRivalSourceLeavesOnlyAGuess(t *testing.T) {
	for name, addCommands := range map[string]func(p, q, r client){
		"expiry restores the initial state": func(p, q, _ client) {
			p.addCommand("first", 10, 15, "SET k v NX PX 100", okReply)
			q.addCommand("second", 0, 200, "GET k", absentReply)
		},
		"expired key gets its initial value again": func(p, q, _ client) {
			p.addCommand("second", 0, 100, "SET k 1 NX", okReply)
			q.addCommand("first", 10, 15, "GETEX k PX 10", encodeBulk("1"))
		},
		"unanswered rename frees a key": func(p, q, r client) {
			p.addCommand("second", 0, 100, "SETNX k 7", ":1\r\n")
			q.addCommand("first", 10, 15, "SETNX k 1", ":0\r\n")
			r.addCommand("", 20, 0, "RENAME k j", "")
		},
		"renamed key expires": func(p, q, _ client) {
			p.addCommand("", 0, 5, "SET j 1 PX 20", okReply)
			p.addCommand("first", 10, 15, "RENAME j k", okReply)
			q.addCommand("second", 8, 100, "GET k", absentReply)
		},
		"another script has deleted the lock": func(p, q, r client) {
			p.addCommand("", 0, 5, "SETNX k 1", ":1\r\n")
			r.addCommand("", 10, 15, "DEL k", ":1\r\n")
			p.addCommand("second", 20, 40, "DEL k j", ":1\r\n")
			q.addCommand("first", 25, 50, "SETNX k 2", ":1\r\n")
		},
		"unanswered delete restores the initial state": func(p, q, r client) {
			p.addCommand("first", 10, 15, "SET k v", okReply)
			r.addCommand("", 20, 0, "DEL k", "")
			q.addCommand("second", 0, 200, "GET k", absentReply)
		},
		"unanswered write of the initial value": func(p, q, _ client) {
			p.addCommand("second", 0, 0, "SET k 1", "")
			q.addCommand("first", 10, 15, "GET k", encodeBulk("1"))
		},
		"unanswered delete of an expired key": func(p, q, _ client) {
			p.addCommand("", 0, 5, "SET k v PX 1", okReply)
			p.addCommand("second", 10, 0, "DEL k", "")
			q.addCommand("first", 20, 25, "GET k", absentReply)
		},
		"unanswered increment": func(p, q, r client) {
			q.addCommand("", 0, 5, "GET k", absentReply)
			p.addCommand("", 10, 0, "INCR k", "")
			r.addCommand("second", 20, 40, "SET k 6", okReply)
			q.addCommand("first", 25, 30, "EXISTS k", ":1\r\n")
		},
		"unanswered increment beside an unanswered write": func(p, q, r client) {
			q.addCommand("", 0, 5, "GET k", absentReply)
			p.addCommand("", 10, 0, "INCR k", "")
			r.addCommand("second", 20, 0, "SET k 1", "")
			q.addCommand("first", 25, 30, "GET k", encodeBulk("1"))
		},
		"job is put back before a blocking pop returns": func(p, q, _ client) {
			p.addCommand("first", 0, 500, "BLPOP queue 1", encodeCommands("queue job1"))
			q.addCommand("second", 490, 495, "RPUSH queue job1", ":1\r\n")
		},
		"recovered revision is too high": func(p, q, r client) {
			r.addEtcdCall("", 0, 5, "kv/put", `{"key":"aw==","value":"dg=="}`, `{"header":{"revision":"5"}}`)
			p.addEtcdCall("first", 10, 0, "kv/put", `{"key":"aw==","value":"dw=="}`, "")
			q.addEtcdCall("second", 20, 25, "kv/range", `{"key":"aw==","keys_only":true}`, `{"header":{"revision":"6"},"kvs":[{"key":"aw==","mod_revision":"6"}],"count":"1"}`)
			r.addEtcdCall("", 30, 35, "kv/range", `{"key":"aw=="}`, `{"header":{"revision":"7"},"kvs":[{"key":"aw==","value":"dw==","mod_revision":"6"}],"count":"1"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			addCommands(s.addClients())
			s.requireNoConfidentReversal(t)
		})
	}
}

func TestWaiterDoesNotPrecedeAHolderThatDisconnects(t *testing.T) {
	s := newScenario()
	holder, waiter := s.addSQLClient("holder"), s.addSQLClient("waiter")
	holder.addStatement("", 0, "BEGIN", "")
	holder.duration, waiter.duration = 20, 100
	holder.addStatement("first", 10, "UPDATE ports SET v = 10 WHERE id = 1", "")
	holder.CloseDescriptor(storeSocket)
	waiter.addStatement("second", 20, "UPDATE ports SET v = 20 WHERE id = 1", "")
	s.requireNoConfidentReversal(t)
}

func TestWaiterDoesNotPrecedeAHolderThatNoticesItsDisconnectionLate(t *testing.T) {
	s := newScenario()
	holder, waiter := s.addSQLClient("holder"), s.addSQLClient("waiter")
	holder.addStatement("", 0, "BEGIN", "")
	holder.duration, waiter.duration = 20, 100
	holder.addStatement("first", 10, "UPDATE ports SET v = 10 WHERE id = 1", "")
	waiter.addStatement("second", 20, "UPDATE ports SET v = 20 WHERE id = 1", "")
	holder.CloseDescriptor(storeSocket).SetInterval(2*time.Second, 2*time.Second)
	s.requireNoConfidentReversal(t)
}

func TestResponseThatShowsAnUnansweredPutDoesNotPrecedeAnEarlierOne(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	p.addHTTPRequest("first", 10, "PUT /ports/1", `{"w":105}`, "ETag: \"a\"\r\n", `{"id":1,"v":1,"w":105}`)
	p.addExchange("", 20, 0, "PUT /ports/1 HTTP/1.1\r\nHost: a\r\nContent-Length: 17\r\n\r\n{\"v\":103,\"w\":104}", "")
	q.addExchange("second", 0, 100, "GET /ports/1 HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nETag: \"b\"\r\nContent-Length: 24\r\n\r\n{\"id\":1,\"v\":103,\"w\":104}")
	s.requireNoConfidentReversal(t)
}

func TestPutThatKeepsAValueRecoversNoRevision(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	r.addEtcdCall("", 0, 5, "kv/put", `{"key":"aw==","value":"dg=="}`, `{"header":{"revision":"5"}}`)
	p.addEtcdCall("first", 10, 0, "kv/put", `{"key":"aw==","value":"dw=="}`, "")
	q.addEtcdCall("second", 20, 25, "kv/put", `{"key":"aw==","ignore_value":true}`, `{"header":{"revision":"7"}}`)
	r.addEtcdCall("", 30, 35, "kv/range", `{"key":"aw=="}`, `{"header":{"revision":"8"},"kvs":[{"key":"aw==","value":"dw==","mod_revision":"7"}],"count":"1"}`)
	s.requireNoConfidentEdge(t, "second", "first")
}

// The OK packets of MySQL for one changed row.
const (
	changeInTransaction = "\x00\x01\x00\x03\x00\x00\x00\x28Rows matched: 1  Changed: 1  Warnings: 0"
	changeInAutocommit  = "\x00\x01\x00\x02\x00\x00\x00\x28Rows matched: 1  Changed: 1  Warnings: 0"
)

func encodeMySQLPacket(sequenceNumber byte, payload string) string {
	return string([]byte{byte(len(payload)), 0, 0, sequenceNumber}) + payload
}

func (s *scenario) addMySQLClients() (p, q client) {
	p, q, _ = s.addClients()
	for _, current := range []client{p, q} {
		current.ReceivePayload(storeSocket, encodeMySQLPacket(0, "\x0a8.0\x00"+strings.Repeat("\x00", 13)+"\x01\x82"+strings.Repeat("\x00", 16)))
		current.addExchange("", -20, -10, encodeMySQLPacket(1, "\x01\x82"+strings.Repeat("\x00", 30)+"fleet\x00\x00"), encodeMySQLPacket(2, "\x00\x00\x00\x02\x00\x00\x00"))
	}
	return p, q
}

func (c client) addMySQLStatement(name string, start, end int, text, reply string) {
	c.addExchange(name, start, end, encodeMySQLPacket(0, "\x03"+text), encodeMySQLPacket(1, reply))
}

func TestRollbackToASavepointMayReleaseALockOfMySQL(t *testing.T) {
	s := newScenario()
	p, q := s.addMySQLClients()
	for index, text := range []string{"BEGIN", "SAVEPOINT s", "UPDATE ports SET v = 3 WHERE id = 1", "ROLLBACK TO SAVEPOINT s"} {
		p.addMySQLStatement("", 10*index, 10*index+5, text, changeInTransaction)
	}
	p.addMySQLStatement("second", 50, 70, "COMMIT", changeInAutocommit)
	q.addMySQLStatement("first", 55, 60, "UPDATE ports SET v = 4 WHERE id = 1", changeInAutocommit)
	s.requireNoConfidentReversal(t)
}
