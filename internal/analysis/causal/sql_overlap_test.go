package causal_test

import (
	"slices"
	"testing"
)

// The default of the server is REPEATABLE READ, and "update" commits just after the snapshot.
func TestWriteThatOverlapsTheSnapshotShowsTheLevel(t *testing.T) {
	s := newScenario()
	reader, writer := s.addSQLClient("reader"), s.addSQLClient("writer")
	writer.addStatement("initial", 0, "SELECT v FROM t WHERE id = 1", "0")
	reader.addStatement("begin", 0, "BEGIN", "")
	reader.addStatement("snapshot", 10, "SELECT v FROM t WHERE id = 2", "7")
	writer.addStatement("update", 12, "UPDATE t SET v = 5 WHERE id = 1", "")
	reader.addStatement("query", 40, "SELECT v FROM t WHERE id = 1", "0")
	s.requireEdges(t, "snapshot -> update read_write likely")
}

// The result of "update" is unknown, so "query" may or may not have observed it.
func TestWriteThatOverlapsTheSnapshotIsNotLikelyObserved(t *testing.T) {
	s := newScenario()
	reader, writer := s.addSQLClient("reader"), s.addSQLClient("writer")
	reader.addStatement("begin", 0, "BEGIN", "")
	reader.addStatement("snapshot", 10, "SELECT v FROM t WHERE id = 2", "7")
	writer.addStatement("update", 12, "UPDATE t SET v = v * 2 WHERE id = 1", "")
	reader.addStatement("query", 40, "SELECT v FROM t WHERE id = 1", "4")
	s.requireEdges(t, "update -> query write_read guess")
}

func TestFailedGrantFollowsTheCommitThatRefusedIt(t *testing.T) {
	s := newScenario()
	first, second := s.addSQLClient("first"), s.addSQLClient("second")
	first.addStatement("", 0, "BEGIN", "")
	second.addStatement("", 0, "BEGIN", "")
	first.addStatement("grant", 10, "GRANT SELECT ON t TO a", "")
	second.addExchange("failure", 20, 50, encodePostgresMessage("Q", "GRANT SELECT ON t TO b\x00"),
		encodePostgresMessage("E", "SERROR\x00CXX000\x00Mtuple concurrently updated\x00\x00")+encodePostgresMessage("Z", "E"))
	first.addStatement("commit", 40, "COMMIT", "")
	s.requireEdges(t, "commit -> failure write_read guess", "startup -> commit read_write likely")
}

func TestFailedBlockWithoutCommitWritesNothing(t *testing.T) {
	const blockFields = "CP0001\x00WPL/pgSQL function inline_code_block line 1 at RAISE"
	for _, test := range []struct {
		text, fields string
		mayCommit    bool
	}{{"DO $$ BEGIN RAISE 'no'; END $$", blockFields, false}, {"CALL missing()", "C42883", false}, {"DO $$ BEGIN Commit; RAISE 'no'; END $$", blockFields, true}} {
		s := newScenario()
		p, q := s.addSQLClient("p"), s.addSQLClient("q")
		p.addExchange("block", 0, 5, encodePostgresMessage("Q", test.text+"\x00"), encodePostgresMessage("E", "SERROR\x00"+test.fields+"\x00\x00")+encodePostgresMessage("Z", "I"))
		q.addStatement("read", 10, "SELECT v FROM ports WHERE id = 1", "2")
		if edges := s.describeEdges(t); slices.Contains(edges, "block -> read write_read likely") != test.mayCommit {
			t.Errorf("%s gives the edges %q", test.text, edges)
		}
	}
}

func TestFailedCallKeepsTheEvidenceOfAnInitialValue(t *testing.T) {
	s := newScenario()
	p, q := s.addSQLClient("p"), s.addSQLClient("q")
	p.addExchange("call", 0, 5, encodePostgresMessage("Q", "CALL migrate()\x00"), encodePostgresMessage("E", "SERROR\x00CP0001\x00\x00")+encodePostgresMessage("Z", "I"))
	p.duration = 1000
	p.addStatement("write", 10, "UPDATE ports SET v = 20 WHERE id = 1", "")
	q.addStatement("read", 1000, "SELECT v FROM ports WHERE id = 1", "10")
	q.addStatement("overwrite", 1020, "UPDATE ports SET v = 11 WHERE id = 1", "")
	s.requireEdgesInclude(t, "read -> write read_write likely")
}
