package causal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/testbed/knownissue"
)

// expectMissingEdge takes a recording in which "write" took effect before "read".
func (s *scenario) expectMissingEdge(t *testing.T, issueName string) {
	t.Helper()
	var err error
	if edges := s.describeEdges(t); !slices.ContainsFunc(edges, func(edge string) bool { return strings.HasPrefix(edge, "write -> read") }) {
		err = fmt.Errorf("the true order is not among %q", edges)
	}
	knownissue.ExpectFailure(t, issueName, "the true order", err)
}

func TestTablesOfTwoSearchPathsDoNotConflict(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("", 0, "SET search_path = first", "")
	q.addStatement("", 0, "SET search_path = second", "")
	p.addStatement("write", 10, "UPDATE ports SET v = 5 WHERE id = 1", "")
	q.addStatement("read", 20, "SELECT v FROM ports WHERE id = 1", "0")
	var err error
	if edges := s.describeEdges(t); len(edges) > 0 {
		err = fmt.Errorf("unrelated tables conflict: %q", edges)
	}
	knownissue.ExpectFailure(t, "search-path-tables-conflict", "unrelated tables conflict", err)
}

// The script has stored 105 before its error, and the search prefers the estimated times.
func TestIncrementFollowsTheFailedScriptThatItShows(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("", 0, 5, "EVAL redis.call('SET',KEYS[1],100)error('x') 1 k", "-ERR x\r\n")
	p.addCommand("write", 90, 95, "EVAL redis.call('SET',KEYS[1],105)error('x') 1 k", "-ERR x\r\n")
	q.addCommand("read", 10, 100, "INCR k", ":106\r\n")
	s.expectMissingEdge(t, "failed-script-reverses-guess")
}
