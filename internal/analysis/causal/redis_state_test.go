package causal_test

import (
	"slices"
	"strings"
	"testing"

	"reprise/internal/model/event"
)

// These tests cover the state of a Redis server that no value shows: types, times to live and the selected database.

const oneReply = ":1\r\n"

// requireOrder fails unless an enforced edge links each pair, which has the form "FROM -> TO".
func (s *scenario) requireOrder(t *testing.T, pairs ...string) {
	t.Helper()
	edges := s.describeEdges(t)
	for _, pair := range pairs {
		if !slices.ContainsFunc(edges, func(edge string) bool {
			return strings.HasPrefix(edge, pair+" ") && !strings.HasSuffix(edge, "rejected")
		}) {
			t.Errorf("edge %s is not among %q", pair, edges)
		}
	}
}

func TestReadOfAFieldPrecedesAWriteOfAnotherType(t *testing.T) {
	for _, test := range []struct{ read, readReply, write, writeReply string }{
		{"HGET k field", absentReply, "SADD k member", oneReply},
		{"SISMEMBER k member", ":0\r\n", "ZADD k 1 member", oneReply},
		{"ZSCORE k member", absentReply, "HSET k field 1", oneReply},
		{"HDEL k field", oneReply, "SADD k member", oneReply},
		{"SPOP k", encodeBulk("member"), "HINCRBY k field 1", oneReply},
		{"HEXISTS k field", ":0\r\n", "XADD k 1-1 a b", encodeBulk("1-1")},
	} {
		s := newScenario()
		p, q, _ := s.addClients()
		p.addCommand(test.read, 0, 5, test.read, test.readReply)
		q.addCommand(test.write, 10, 15, test.write, test.writeReply)
		s.requireOrder(t, test.read+" -> "+test.write)
	}
}

func TestFieldsOfOneTypeStayUnordered(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("", 0, 5, "SREM k first", oneReply)
	q.addCommand("", 10, 15, "SADD k second", oneReply)
	s.requireEdges(t)
}

func TestImmediateExpiryIsOrderedLikeADeletion(t *testing.T) {
	for command, reply := range map[string]string{
		"EXPIREAT k 1000": oneReply, "PEXPIREAT k 1000": oneReply, "GETEX k EXAT 1000": encodeBulk("v"), "PEXPIRE k 1": oneReply,
	} {
		s := newScenario()
		p, q, r := s.addClients()
		q.addCommand("present", 0, 5, "GET k", encodeBulk("v"))
		p.addCommand(command, 10, 15, command, reply)
		r.addCommand("absent", 20, 25, "GET k", absentReply)
		s.requireOrder(t, "present -> "+command, command+" -> absent")
	}
}

func TestExpiryInThePastPrecedesAReadWithoutAValue(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("expire", 10, 15, "EXPIREAT k 1000", oneReply)
	q.addCommand("count", 20, 25, "SCARD k", ":0\r\n")
	s.requireOrder(t, "expire -> count")
}

// In the other order the set is never empty, and keeps its time to live.
func TestEmptiedSetLosesItsTimeToLiveInOrder(t *testing.T) {
	for _, isExpiryRecorded := range []bool{false, true} {
		s := newScenario()
		p, q, _ := s.addClients()
		if isExpiryRecorded {
			p.addCommand("", 0, 5, "EXPIRE k 100", oneReply)
		}
		p.addCommand("remove", 10, 15, "SREM k first", oneReply)
		q.addCommand("add", 20, 25, "SADD k second", oneReply)
		q.addCommand("", 30, 35, "TTL k", ":-1\r\n")
		s.requireOrder(t, "remove -> add")
	}
}

// q selects the database of p during the gap.
func TestSessionChangeInAGapIsFollowed(t *testing.T) {
	for _, databases := range [][2]string{{"2", "0"}, {"0", "2"}, {"2", "3"}} {
		s := newScenario()
		p, q, _ := s.addClients()
		p.addCommand("", 0, 5, "SELECT "+databases[0], okReply)
		q.addCommand("", 0, 5, "SELECT "+databases[1], okReply)
		q.AddGap(event.GapOverflow, 2)
		p.addCommand("write", 20, 25, "SET k v", okReply)
		q.addCommand("read", 30, 35, "GET k", encodeBulk("v"))
		p.addCommand("flush", 40, 45, "FLUSHDB", okReply)
		q.addCommand("refill", 50, 55, "SET k w", okReply)
		p.addCommand("list", 60, 65, "DBSIZE", oneReply)
		s.requireOrder(t, "write -> read", "read -> flush", "flush -> refill", "refill -> list")
	}
}
