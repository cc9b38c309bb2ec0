package causal_test

import (
	"fmt"
	"testing"

	"reprise/internal/analysis/infer"
	"reprise/testbed/knownissue"
)

// In each of these recordings "read" took effect before "write". The same bytes at the same times also result
// from the opposite order without the unrecorded cause, so no rule can tell the two apart.

func (s *scenario) expectReversedEdge(t *testing.T, issueName string) {
	t.Helper()
	var err error
	if edge := s.findEdge(t, "write", "read"); edge.Confidence > infer.Guess {
		err = fmt.Errorf("the reversed edge is %s", edge.Confidence)
	}
	knownissue.ExpectFailure(t, issueName, "the reversed edge", err)
}

// An unrecorded client sets the same value at 12 ms.
func TestUnrecordedWriteOfTheSameValueIsNoProof(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	q.addCommand("initial", 0, 5, "GET state", encodeBulk("down"))
	p.addCommand("write", 10, 50, "SET state up", okReply)
	q.addCommand("read", 20, 25, "GET state", encodeBulk("up"))
	s.expectReversedEdge(t, "unrecorded-write-reverses-edge")
}

// A trigger of the table jobs stores 5 in the row of ports, and the reader gets its reply late.
func TestValueFromATriggerIsNoProof(t *testing.T) {
	s := newScenario()
	p, q, r := s.addSQLClient("p"), s.addSQLClient("q"), s.addSQLClient("r")
	q.addStatement("initial", 0, "SELECT v FROM ports WHERE id = 1", "0")
	r.addStatement("cause", 10, "UPDATE jobs SET state = 9 WHERE id = 7", "")
	p.addStatement("write", 22, "UPDATE ports SET v = 5 WHERE id = 1", "")
	q.duration = 30
	q.addStatement("read", 20, "SELECT v FROM ports WHERE id = 1", "5")
	s.expectReversedEdge(t, "trigger-reverses-edge")
}

// An unrecorded client refills the cache at 17 ms, between the two writes.
func TestListingFromASilentCacheIsNotLikely(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", "10.0.0.100:80"), s.addClient("q", "10.0.0.1", "10.0.0.100:80")
	addRequest := func(sender client, name string, start int, line, body string) {
		sender.addExchange(name, start, start+5, line+" HTTP/1.1\r\nHost: a\r\n\r\n", fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
	}
	addRequest(q, "initial", 0, "GET /ports", "none")
	addRequest(p, "earlier", 10, "PUT /ports/1", "")
	addRequest(p, "write", 20, "PUT /ports/2", "")
	addRequest(q, "read", 30, "GET /ports", "one")
	s.expectReversedEdge(t, "silent-cache-reverses-edge")
}
