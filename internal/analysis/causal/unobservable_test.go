package causal_test

import (
	"strings"
	"testing"
)

func TestTablesOfTwoSearchPathsKeepTheirOrder(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addStatement("", 0, "SET search_path = first", "")
	q.addStatement("", 0, "SET search_path = second", "")
	p.addStatement("write", 10, "UPDATE ports SET v = 5 WHERE id = 1", "")
	q.addStatement("read", 20, "SELECT v FROM ports WHERE id = 1", "0")
	if edges := s.describeEdges(t); len(edges) != 1 || !strings.HasPrefix(edges[0], "write -> read ") {
		t.Errorf("the edges are %q, expected one from the write to the read", edges)
	}
}

// The script has stored 105 before its error, although the estimated times put the increment first.
func TestIncrementFollowsTheFailedScriptThatItShows(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("", 0, 5, "EVAL redis.call('SET',KEYS[1],100)error('x') 1 k", "-ERR x\r\n")
	p.addCommand("write", 90, 95, "EVAL redis.call('SET',KEYS[1],105)error('x') 1 k", "-ERR x\r\n")
	q.addCommand("read", 10, 100, "INCR k", ":106\r\n")
	s.requireEdges(t, "write -> read chain guess")
}
