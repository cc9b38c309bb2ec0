package causal_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

func TestTimedOutWritePrecedesTheListingThatShowsIt(t *testing.T) {
	for write, test := range map[string]struct{ read, oldReply, newReply string }{
		"RPUSH k b": {"LRANGE k 0 -1", encodeCommands("a"), encodeCommands("a b")},
		"HDEL k b":  {"HGETALL k", encodeCommands("a 1 b 2"), encodeCommands("a 1")},
		"SREM k b":  {"SMEMBERS k", encodeCommands("a b"), encodeCommands("a")},
		"DEL k":     {"KEYS *", encodeCommands("j k"), encodeCommands("j")},
	} {
		t.Run(write, func(t *testing.T) {
			s := newScenario()
			p, q, _ := s.addClients()
			q.addCommand("old", 0, 5, test.read, test.oldReply)
			p.addCommand("write", 10, 0, write, "")
			q.addCommand("new", 20, 25, test.read, test.newReply)
			q.addCommand("repeated", 30, 35, test.read, test.newReply)
			s.requireEdges(t, "old -> write read_write likely", "write -> new write_read guess")
		})
	}
}

func TestTimedOutEtcdDeletePrecedesOnlyTheReadThatShowsIt(t *testing.T) {
	const key = `{"key":"aw=="}`
	s := newScenario()
	p, q, _ := s.addClients()
	q.addEtcdCall("put", 0, 5, "kv/put", `{"key":"aw==","value":"dg=="}`, `{"header":{"revision":"5"}}`)
	p.addEtcdCall("delete", 10, 0, "kv/deleterange", key, "")
	q.addEtcdCall("old", 20, 25, "kv/range", key, `{"header":{"revision":"5"},"kvs":[{"key":"aw==","value":"dg==","mod_revision":"5"}],"count":"1"}`)
	q.addEtcdCall("new", 30, 35, "kv/range", key, `{"header":{"revision":"6"}}`)
	s.requireEdges(t, "put -> delete write_write likely", "delete -> new write_read guess")
}

// The revisions show that the first read found the answered put, and that the other took effect after it.
func TestLateEtcdPutFollowsTheReadOfAnEarlierRevision(t *testing.T) {
	const key, put = `{"key":"aw=="}`, `{"key":"aw==","value":"YQ=="}`
	s := newScenario()
	p, q, r := s.addClients()
	p.addEtcdCall("late", 10, 0, "kv/put", put, "")
	q.addEtcdCall("put", 20, 25, "kv/put", put, `{"header":{"revision":"5"}}`)
	q.addEtcdCall("old", 26, 28, "kv/range", key, `{"header":{"revision":"5"},"kvs":[{"key":"aw==","value":"YQ==","mod_revision":"5","version":"1"}],"count":"1"}`)
	r.addEtcdCall("new", 30, 35, "kv/range", key, `{"header":{"revision":"6"},"kvs":[{"key":"aw==","value":"YQ==","mod_revision":"6","version":"2"}],"count":"1"}`)
	var err error
	for _, edge := range listEdges(t, openIndex(t, s.Log, s.config)) {
		if s.names[edge.From.Format(s.ListProcesses())] == "late" && s.names[edge.To.Format(s.ListProcesses())] == "old" {
			err = fmt.Errorf("the edge late -> old %s %s is reversed", edge.Rule, edge.Confidence)
		}
	}
	knownissue.ExpectFailure(t, "late-etcd-put-reverses-guess", "late -> old write_read guess", err)
}

func TestGreetingIsNoReplyToTimedOutCommand(t *testing.T) {
	pollEntry := func(descriptor byte) event.Buffers {
		return eventtest.NewBuffers(event.RoleStruct, []byte{descriptor, 0, 0, 0, unix.POLLIN, 0, 0, 0})
	}
	for name, test := range map[string]struct {
		call     event.Call
		buffers  event.Buffers
		result   int
		expected string
	}{
		"poll timeout":       {unix.SYS_POLL, pollEntry(storeSocket), 0, "overlap guess"},
		"receive timeout":    {unix.SYS_READ, nil, -int(unix.EAGAIN), "overlap guess"},
		"end of stream":      {unix.SYS_READ, nil, 0, "timing likely"},
		"another descriptor": {unix.SYS_POLL, pollEntry(0), 0, "timing likely"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			p, q := s.addClient("p", "10.0.0.1", "10.0.0.200:7000"), s.addClient("q", "10.0.0.1", "10.0.0.200:7000")
			p.addExchange("set", 0, 5, "set mtu 9000\n", "agent ready\n")
			p.EnterAccess(test.call, test.buffers, storeSocket, 1, 100).SetTime(1100*time.Millisecond).ExitAccess(test.result, test.buffers)
			q.addExchange("get", 200, 205, "show mtu\n", "1500\n")
			s.requireEdges(t, "set -> get "+test.expected)
		})
	}
}

func TestClientsThatReadUntilTimeoutAreOrdered(t *testing.T) {
	s := newScenario()
	for index, name := range []string{"first", "second", "third"} {
		current, start := s.addClient(name, "10.0.0.1", "10.0.0.200:7000"), 1000*index
		current.addExchange(name, start, start+5, "a\n", "b\n")
		current.EnterAccess(unix.SYS_READ, nil, storeSocket, 1, 100).SetTime(time.Duration(1300+start)*time.Millisecond).ExitAccess(-int(unix.EAGAIN), nil)
	}
	s.requireEdges(t, "first -> second overlap guess", "second -> third overlap guess")
}

func TestTimedOutWriteMayExplainWhatSeemsInitial(t *testing.T) {
	for _, test := range []struct{ write, request, reply string }{
		{"DEL k", "GET k", absentReply}, {"DEL k", "SET k v NX", okReply}, {"INCR k", "INCR k", ":7\r\n"},
		{"RENAME j k", "GET k", encodeBulk("a")}, {"ZADD k 1 a", "ZPOPMIN k", encodeCommands("a 1")},
	} {
		t.Run(test.write+" "+test.request, func(t *testing.T) {
			s := newScenario()
			p, q, _ := s.addClients()
			p.addCommand("write", 10, 0, test.write, "")
			q.addCommand("request", 20, 25, test.request, test.reply)
			s.findEdge(t, "write", "request")
		})
	}
}

func TestWaiterFollowsTheSessionThatTimedOutWithItsLock(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	inTransaction := encodePostgresMessage("Z", "T")
	p.addExchange("", 0, 5, encodePostgresMessage("Q", "BEGIN\x00"), encodePostgresMessage("C", "BEGIN\x00")+inTransaction)
	p.addExchange("lock", 10, 30, encodePostgresMessage("Q", "UPDATE ports SET v = 3 WHERE id = 1\x00"),
		encodePostgresMessage("C", "UPDATE 1\x00")+inTransaction)
	q.duration = 100
	q.addStatement("waiter", 35, "UPDATE ports SET v = 4 WHERE id = 1", "")
	p.addExchange("unanswered", 100, 0, encodePostgresMessage("Q", "SELECT 1\x00"), "")
	p.CloseDescriptor(storeSocket)
	s.requireEdgesInclude(t, "unanswered -> waiter release_acquire guess")
}
