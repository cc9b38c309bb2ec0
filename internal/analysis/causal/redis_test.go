package causal_test

import (
	"testing"

	"reprise/internal/analysis/infer"
)

func TestTimeToLiveIsOrderedApartFromTheValue(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("expire", 0, 5, "EXPIRE k 100", ":1\r\n")
	r.addCommand("get", 6, 8, "GET k", encodeBulk("v"))
	q.addCommand("ttl", 10, 15, "TTL k", ":100\r\n")
	p.addCommand("persist", 20, 25, "PERSIST k", ":1\r\n")
	s.requireEdges(t, "expire -> ttl write_read likely", "ttl -> persist read_write likely")
}

func TestKeyspaceNotificationFollowsItsWrite(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	const channel = "__keyspace@0__:h"
	q.addCommand("subscribe", 0, 5, "SUBSCRIBE "+channel, "*3\r\n"+encodeBulk("subscribe")+encodeBulk(channel)+":1\r\n")
	p.addCommand("set", 10, 15, "HSET h f 1", ":1\r\n")
	s.nameAccess("event", q.ReceivePayload(storeSocket, "*3\r\n"+encodeBulk("message")+encodeBulk(channel)+encodeBulk("hset")))
	s.requireEdges(t, "set -> event message guess")
}

func TestUnansweredWriteExplainsThatItsKeyExists(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("set", 0, 0, "SET k v", "")
	q.addCommand("exists", 10, 15, "EXISTS k", ":1\r\n")
	s.requireEdges(t, "set -> exists write_read guess")
}

func TestQueueMayHoldThePushedElementFromTheStart(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("pop", 10, 40, "LPOP jobs", encodeBulk("backup"))
	q.addCommand("push", 20, 30, "RPUSH jobs backup", ":1\r\n")
	s.requireEdges(t, "push -> pop message guess")
	r.addCommand("empty", 0, 5, "LPOP jobs", absentReply)
	s.requireEdges(t, "empty -> push read_write likely", "push -> pop message proven")
}

func TestFieldExpiresWithItsKey(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("set", 0, 5, "HSET h f 1", ":1\r\n")
	q.addCommand("expire", 10, 15, "PEXPIRE h 1", ":1\r\n")
	r.addCommand("get", 20, 25, "HGET h f", absentReply)
	s.requireEdges(t, "set -> expire write_read likely", "set -> get write_read likely", "expire -> get write_read likely")
}

func TestRenamedQueueMayHoldThePushedElement(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("empty", -10, -5, "LPOP jobs", absentReply)
	r.addCommand("rename", 0, 5, "RENAME staged jobs", okReply)
	p.addCommand("pop", 10, 40, "LPOP jobs", encodeBulk("backup"))
	q.addCommand("push", 20, 30, "RPUSH jobs backup", ":1\r\n")
	if edge := s.findEdge(t, "push", "pop"); edge.Confidence != infer.Guess {
		t.Errorf("the element's edge is %s, expected guess", edge.Confidence)
	}
}
