package causal_test

import (
	"fmt"
	"testing"
)

func TestRefusedRedisCommandFollowsItsCause(t *testing.T) {
	for _, test := range []struct{ cause, causeReply, refused, message string }{
		{"XGROUP CREATE s g 0 MKSTREAM", okReply, "XGROUP CREATE s g 0 MKSTREAM", "BUSYGROUP Consumer Group name already exists"},
		{"DEL s", ":1\r\n", "XREADGROUP GROUP g c STREAMS s >", "NOGROUP No such key 's'"},
		{"XADD s 5-1 f 1", encodeBulk("5-1"), "XADD s 4-1 f 1", "ERR The ID specified in XADD is equal or smaller than the target stream top item"},
		{"SET s x", okReply, "INCR s", "ERR value is not an integer or out of range"},
		{"SET s x", okReply, "XINFO GROUPS s", "WRONGTYPE Operation against a key holding the wrong kind of value"},
		{"REPLICAOF 10.0.0.7 6379", okReply, "SET s x", "READONLY You can't write against a read only replica."},
		{"SET s x", okReply, "EVAL return(redis.error_reply(redis.call('GET',KEYS[1]))) 1 s", "ERR x"},
	} {
		s := newScenario()
		p, q, _ := s.addClients()
		q.addCommand("", -10, -5, "SELECT x", "-ERR value is not an integer or out of range\r\n")
		p.addCommand("cause", 0, 5, test.cause, test.causeReply)
		q.addCommand("refused", 10, 15, test.refused, "-"+test.message+"\r\n")
		s.findEdge(t, "cause", "refused")
	}
}

func TestRefusedEtcdRequestFollowsItsCause(t *testing.T) {
	for _, test := range []struct{ causeRoute, cause, refusedRoute, refused string }{
		{"lease/revoke", `{"ID":"7"}`, "kv/put", `{"key":"aw==","lease":"7"}`},
		{"lease/revoke", `{"ID":"7"}`, "lease/revoke", `{"ID":"7"}`},
		{"kv/compaction", `{"revision":"4"}`, "kv/range", `{"key":"aw==","revision":"2"}`},
		{"kv/deleterange", `{"key":"aw=="}`, "kv/put", `{"key":"aw==","ignore_value":true}`},
	} {
		s := newScenario()
		p, q, _ := s.addClients()
		p.addEtcdCall("cause", 0, 5, test.causeRoute, test.cause, `{"header":{"revision":"5"},"deleted":"1"}`)
		request := fmt.Sprintf("POST /v3/%s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", test.refusedRoute, len(test.refused), test.refused)
		q.addExchange("refused", 10, 15, request, "HTTP/1.1 400 Bad Request\r\nContent-Length: 2\r\n\r\n{}")
		s.findEdge(t, "cause", "refused")
	}
}

func TestCountOfSubscribersFollowsTheSubscription(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("subscribe", 0, 5, "SUBSCRIBE jobs", "*3\r\n"+encodeBulk("subscribe")+encodeBulk("jobs")+":1\r\n")
	q.addCommand("count", 10, 15, "PUBSUB NUMSUB jobs", "*2\r\n"+encodeBulk("jobs")+":1\r\n")
	s.requireEdges(t, "subscribe -> count write_read likely")
}

func TestImplicitReadOfRedisFollowsItsWrite(t *testing.T) {
	for _, test := range []struct{ write, writeReply, read, readReply string }{
		{"SET source new", okReply, "RENAMENX source target", ":0\r\n"},
		{"EXPIRE source 9000", ":1\r\n", "COPY source target", ":1\r\n"},
		{"SREM members a", ":1\r\n", "SPOP members 9", encodeCommands("b")},
	} {
		s := newScenario()
		p, q, _ := s.addClients()
		p.addCommand("write", 0, 5, test.write, test.writeReply)
		q.addCommand("read", 10, 15, test.read, test.readReply)
		s.requireEdges(t, "write -> read write_read likely")
	}
}

func TestReadFollowsTheWriteOfItsValueAfterAFailedScript(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("script", 10, 15, "EVAL return(redis.call('INCR',KEYS[1])) 1 k", "-ERR value is not an integer\r\n")
	p.addCommand("write", 90, 95, "SET k new", okReply)
	q.addCommand("read", 0, 100, "GET k", encodeBulk("new"))
	s.requireEdges(t, "write -> read write_read guess")
}

func TestRefusalFollowsTheLockAfterAFailedScript(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("script", 0, 5, "EVAL return(redis.call('INCR',KEYS[1])) 1 k", "-ERR value is not an integer\r\n")
	p.addCommand("lock", 90, 95, "SET k 1 NX", okReply)
	q.addCommand("refusal", 10, 100, "SET k 2 NX", absentReply)
	s.requireEdges(t, "lock -> refusal write_read guess")
}

func TestScoreFollowsTheConditionalWriteThatItShows(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("", 0, 40, "ZADD k 101 m", ":1\r\n")
	q.addCommand("write", 20, 350, "ZADD k GT 113 m", ":0\r\n")
	r.addCommand("read", 45, 50, "ZSCORE k m", encodeBulk("113"))
	q.addCommand("", 360, 365, "ZADD k 115 m", ":0\r\n")
	s.findEdge(t, "write", "read")
}
