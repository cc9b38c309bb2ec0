package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/infer"
	"time"
)

// These tests check that an edge is graded above a guess only if the recording excludes the reverse order.

// requireNoConfidentEdge fails if an edge from one named access to another is proven or likely.
func (s *scenario) requireNoConfidentEdge(t *testing.T, from, to string) {
	t.Helper()
	for _, edge := range s.describeEdges(t) {
		if strings.HasPrefix(edge, from+" -> "+to+" ") && !strings.Contains(edge, " guess") {
			t.Errorf("the recording does not support the edge %s", edge)
		}
	}
}

// requireEdgesInclude is requireEdges for a subset of the edges.
func (s *scenario) requireEdgesInclude(t *testing.T, expected ...string) {
	t.Helper()
	actual := s.describeEdges(t)
	for _, edge := range expected {
		if !slices.Contains(actual, edge) {
			t.Errorf("the edge %s is not among %q", edge, actual)
		}
	}
}

func TestPushLengthsProveNothingIfTheListMayHaveShrunk(t *testing.T) {
	for name, test := range map[string]struct{ earlyReply, command, reply string }{
		"trim":                  {":3\r\n", "LTRIM jobs 3 -1", okReply},
		"unanswered trim":       {":2\r\n", "LTRIM jobs 3 -1", ""},
		"flush":                 {":2\r\n", "FLUSHDB", okReply},
		"unrecorded":            {":3\r\n", "PING", "+PONG\r\n"},
		"consecutive by chance": {":2\r\n", "PING", "+PONG\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			p, q, r := s.addClients()
			p.addCommand("late", 0, 50, "RPUSH jobs late", ":1\r\n")
			q.addCommand("early", 10, 15, "RPUSH jobs early", test.earlyReply)
			r.addCommand("shrink", 20, 25, test.command, test.reply)
			s.requireNoConfidentEdge(t, "late", "early")
		})
	}
}

func TestPushLengthsOfGrowingListProveTheOrder(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	r.addCommand("first", -10, -5, "RPUSH jobs a b", ":2\r\n")
	p.addCommand("third", 0, 50, "RPUSH jobs d", ":4\r\n")
	q.addCommand("second", 10, 15, "RPUSH jobs c", ":3\r\n")
	s.requireEdges(t, "first -> second chain proven", "second -> third chain proven")
}

func TestRemovalFromListIsOrdered(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("push", 0, 5, "RPUSH pending x", ":1\r\n")
	q.addCommand("remove", 10, 15, "LREM pending 0 x", ":1\r\n")
	r.addCommand("read", 20, 25, "LRANGE pending 0 -1", "*0\r\n")
	s.requireEdges(t, "push -> remove write_write likely", "remove -> read write_read likely")
}

func TestDeletedHashExplainsAbsentCounter(t *testing.T) {
	for _, readStart := range []int{-10, 40} {
		s := newScenario()
		p, q, r := s.addClients()
		p.addCommand("first", 0, 5, "HINCRBY errors core 1", ":1\r\n")
		p.addCommand("second", 10, 15, "HINCRBY errors core 1", ":2\r\n")
		q.addCommand("delete", 20, 25, "DEL errors", ":1\r\n")
		r.addCommand("read", readStart, 50, "HGET errors core", absentReply)
		if s.requireNoConfidentEdge(t, "read", "first"); readStart > 0 {
			s.requireEdgesInclude(t, "delete -> read write_read likely")
		}
	}
}

func TestExpiryExplainsAbsentCounter(t *testing.T) {
	s := newScenario()
	p, q, r := s.addClients()
	p.addCommand("increment", 0, 5, "INCR rate", ":1\r\n")
	q.addCommand("expire", 10, 15, "PEXPIRE rate 1", ":1\r\n")
	r.addCommand("read", 20, 25, "GET rate", absentReply)
	s.requireEdges(t, "increment -> expire write_read likely", "increment -> read write_read likely", "expire -> read write_read likely")
}

func TestBlockingPopMayHaveTakenAnInitialElement(t *testing.T) {
	for _, test := range []struct {
		popStart, length int
		basis            infer.Basis
	}{{25, 3, infer.BasisRepeatedValue}, {25, 1, infer.BasisRepeatedValue}, {-100, 3, infer.BasisRepeatedValue}, {-100, 1, infer.BasisBlockedPop}} {
		s := newScenario()
		p, q, _ := s.addClients()
		p.addCommand("pop", test.popStart, 30, "BLPOP tokens 0", encodeCommands("tokens token"))
		q.addCommand("push", 20, 40, "RPUSH tokens token", fmt.Sprintf(":%d\r\n", test.length))
		if edge := s.findEdge(t, "push", "pop"); edge.Confidence != infer.Guess || edge.Evidence.Basis != test.basis {
			t.Errorf("%+v: the edge is %s: %s", test, edge.Confidence, edge.Evidence)
		}
	}
}

func TestDeliveryFollowsThePublishAfterItsSubscription(t *testing.T) {
	for _, test := range []struct {
		subscription, message string
		earlyEnd              int
		expected              string
	}{
		{"subscribe config", "message config reload", 5, "sender -> deliver message likely"},
		{"psubscribe c*", "pmessage c* config reload", 5, "sender -> deliver message likely"},
		{"subscribe config", "message config reload", 12, "sender -> deliver timing likely"},
	} {
		s := newScenario()
		p, q, r := s.addClients()
		command, channel, _ := strings.Cut(test.subscription, " ")
		p.addCommand("early", 0, test.earlyEnd, "PUBLISH config reload", ":1\r\n")
		q.addCommand("subscribe", 10, 15, test.subscription, "*3\r\n"+encodeBulk(command)+encodeBulk(channel)+":1\r\n")
		r.addCommand("sender", 20, 25, "PUBLISH config reload", ":2\r\n")
		s.nameAccess("deliver", q.SetTime(1030*time.Millisecond).ReceivePayload(storeSocket, encodeCommands(test.message)))
		s.requireEdgesInclude(t, test.expected)
	}
}

func (c client) addEtcdCall(name string, start, end int, method, request, reply string) {
	if reply != "" {
		reply = fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(reply), reply)
	}
	c.addExchange(name, start, end, fmt.Sprintf("POST /v3/%s HTTP/1.1\r\nHost: etcd\r\nContent-Length: %d\r\n\r\n%s", method, len(request), request), reply)
}

func TestWatchEventFollowsWideDelete(t *testing.T) {
	for _, test := range []struct{ method, request, expected string }{
		{"kv/deleterange", `{"key":"YQ==","range_end":"eg=="}`, "revision proven"},
		{"lease/revoke", `{"ID":"7"}`, "message guess"},
	} {
		s := newScenario()
		p, q, _ := s.addClients()
		encodeChunk := func(body string) string { return fmt.Sprintf("%x\r\n%s\n\r\n", len(body)+1, body) }
		const watch = `{"create_request":{"key":"aw=="}}`
		p.addExchange("watch", 0, 5, fmt.Sprintf("POST /v3/watch HTTP/1.1\r\nHost: etcd\r\nContent-Length: %d\r\n\r\n%s", len(watch), watch),
			"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"+encodeChunk(`{"result":{"header":{"revision":"5"},"created":true}}`))
		q.addEtcdCall("delete", 10, 15, test.method, test.request, `{"header":{"revision":"6"},"deleted":"1"}`)
		s.nameAccess("event", p.ReceivePayload(storeSocket,
			encodeChunk(`{"result":{"header":{"revision":"6"},"events":[{"type":"DELETE","kv":{"key":"aw==","mod_revision":"6"}}]}}`)))
		s.requireEdgesInclude(t, "delete -> event "+test.expected)
	}
}
