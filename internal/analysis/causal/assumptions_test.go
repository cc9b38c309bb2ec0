package causal_test

import (
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/infer"
)

// In most of these recordings "read" took effect before "write". The same bytes at the same times also result
// from the opposite order without the unrecorded cause, so no rule can tell the two apart.

// requireAssumption fails unless the edges from "write" to "read" that are no guesses, of which there is one at least, state an assumption.
func (s *scenario) requireAssumption(t *testing.T, name, phrase string) {
	t.Helper()
	edgeCount := 0
	for _, edge := range listEdges(t, openIndex(t, s.Log, s.config)) {
		if s.names[edge.From.Format(s.ListProcesses())] != "write" || s.names[edge.To.Format(s.ListProcesses())] != "read" ||
			edge.Confidence == infer.Guess {
			continue
		}
		edgeCount++
		_, assumed, _ := strings.Cut(edge.Evidence.String(), "; assumes ")
		if names := edge.Evidence.Assumptions.ListNames(); !slices.Contains(names, name) || !strings.Contains(assumed, phrase) {
			t.Errorf("the edge has assumptions %q and evidence %q, expected %s and %q", names, edge.Evidence, name, phrase)
		}
	}
	if edgeCount == 0 {
		t.Errorf("no proven or likely edge leads from write to read among %q", s.describeEdges(t))
	}
}

func (s *scenario) requireConfidence(t *testing.T, from, to string, expected infer.Confidence) {
	t.Helper()
	if edge := s.findEdge(t, from, to); edge.Confidence != expected {
		t.Errorf("edge %s -> %s is %s (%s), expected %s", from, to, edge.Confidence, edge.Evidence, expected)
	}
}

// An unrecorded client sets the same value at 12 ms.
func TestUniqueValueAssumesNoUnrecordedWriter(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	q.addCommand("initial", 0, 5, "GET state", encodeBulk("down"))
	p.addCommand("write", 10, 50, "SET state up", okReply)
	q.addCommand("read", 20, 25, "GET state", encodeBulk("up"))
	s.requireAssumption(t, "no_unrecorded_writer", "no unrecorded writer")
	s.config.Triggers = []infer.KeyConfig{{Channel: "*", Key: "state"}}
	s.requireConfidence(t, "write", "read", infer.Guess)
}

// A trigger of the table jobs stores 5 in the row of ports, and the reader gets its reply late.
func TestValueOfARowAssumesNoTrigger(t *testing.T) {
	s := newScenario()
	p, q, r := s.addSQLClient("p"), s.addSQLClient("q"), s.addSQLClient("r")
	q.addStatement("initial", 0, "SELECT v FROM ports WHERE id = 1", "0")
	r.addStatement("cause", 10, "UPDATE jobs SET state = 9 WHERE id = 7", "")
	p.addStatement("write", 22, "UPDATE ports SET v = 5 WHERE id = 1", "")
	q.duration = 30
	q.addStatement("read", 20, "SELECT v FROM ports WHERE id = 1", "5")
	s.requireAssumption(t, "no_trigger", "no trigger")
	s.config.Triggers = []infer.KeyConfig{{Channel: "*", Key: "*.audit:*"}}
	s.requireAssumption(t, "no_trigger", "no trigger")
	s.config.Triggers = []infer.KeyConfig{{Channel: "*", Key: "*.ports:*"}}
	s.requireConfidence(t, "write", "read", infer.Guess)
	s.requireOrder(t, "initial -> cause")
}

// An unrecorded client refills the cache at 17 ms, between the two writes.
func TestChangedListingAssumesNoCache(t *testing.T) {
	s := newScenario()
	p, q := s.addHTTPClients()
	q.addHTTPRequest("initial", 0, "GET /ports", "", "", "0")
	p.addHTTPRequest("earlier", 10, "PUT /ports/1", "", "", "")
	p.addHTTPRequest("write", 20, "PUT /ports/2", "", "", "")
	q.addHTTPRequest("read", 30, "GET /ports", "", "", "1")
	s.requireAssumption(t, "no_cache", "no cache")
	s.config.Caches = []infer.KeyConfig{{Channel: "*", Key: "*/ports"}}
	s.requireConfidence(t, "write", "read", infer.Guess)
}

// The counter starts at 1, and a time to live from before the run ends at 1000 ms.
func TestCounterAssumesNoEarlierExpiry(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("write", 0, 1500, "INCR k", ":1\r\n")
	q.addCommand("read", 10, 15, "INCR k", ":2\r\n")
	s.requireAssumption(t, "no_earlier_expiry", "no time to live from before the run")
}

// The table is one of MyISAM, so the first UPDATE has applied at once and holds no lock.
func TestCommitAssumesATransactionalTable(t *testing.T) {
	s := newScenario()
	p, q := s.addMySQLClients()
	p.addMySQLStatement("", 0, 5, "BEGIN", changeInTransaction)
	p.addMySQLStatement("", 10, 15, "UPDATE ports SET v = 3 WHERE id = 1", changeInTransaction)
	p.addMySQLStatement("write", 50, 70, "COMMIT", changeInAutocommit)
	q.addMySQLStatement("read", 55, 60, "UPDATE ports SET v = 4 WHERE id = 1", changeInAutocommit)
	s.requireAssumption(t, "transactional_table", "a transactional table")
}

// A trigger of the table jobs adds a row to the table audit.
func TestDeclaredTriggerOrdersOverlappingStatements(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	q.addStatement("initial", 0, "UPDATE audit SET v = 0 WHERE id = 1", "")
	p.addStatement("write", 10, "UPDATE jobs SET v = 5 WHERE id = 1", "")
	q.addStatement("read", 12, "SELECT count(*) FROM audit", "2")
	if components := openIndex(t, s.Log, s.config).ListComponents(); !components[0].HasHiddenSchema {
		t.Errorf("component %s does not report its hidden schema", components[0].Name)
	}
	s.config.Triggers = []infer.KeyConfig{{Channel: "*", Key: "*.audit:*"}}
	s.requireOrder(t, "write -> read")
}

func TestEdgeStatesOnlyTheAssumptionsOfItsEvidence(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("first", 0, 5, "SET k a", okReply)
	q.addCommand("second", 10, 15, "SET k a", okReply)
	p.addCommand("read", 20, 25, "GET k", encodeBulk("a"))
	p.addCommand("third", 30, 35, "SET k b", okReply)
	q.addCommand("overlapping", 31, 36, "SET k c", okReply)
	for pair, expected := range map[[2]string]infer.Assumptions{{"first", "second"}: 0, {"second", "read"}: infer.NoCache,
		{"third", "overlapping"}: 0} {
		if actual := s.findEdge(t, pair[0], pair[1]).Evidence.Assumptions; actual != expected {
			t.Errorf("edge %s assumes %q, expected %q", pair, actual, expected)
		}
	}
}
