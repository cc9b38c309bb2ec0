package causal_test

import "testing"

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
