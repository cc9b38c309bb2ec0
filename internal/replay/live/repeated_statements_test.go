package live

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

func recordScript(t *testing.T, server *sqltest.Server, script string) *eventtest.Log {
	var statements []timedStatement
	for index, text := range strings.Split(script, "; ") {
		statements = append(statements, timedStatement{text: text, start: 2 * index, end: 2*index + 1})
	}
	return recordStatements(t, server, statements)
}

func TestUserVariableIsAssignedOnce(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.MySQL)
	for _, script := range []string{
		"SET @row = 0; BEGIN; SELECT count(*) FROM ports; SELECT @row := @row + 1 FROM ports; COMMIT",
		"BEGIN; SELECT sum(vlan) INTO @total FROM ports; SELECT @total + sum(vlan) INTO @total FROM ports; COMMIT; SELECT @total",
		"SET @id = 1; BEGIN; SELECT count(*) FROM ports; SELECT vlan FROM ports WHERE id = @id; SELECT max(id) INTO @id FROM ports; SELECT vlan FROM ports WHERE id = @id; COMMIT",
	} {
		requireVerdict(t, recordScript(t, server, script), server.Address, true)
	}
	// A trial of the query before the update would have to be undone.
	requireVerdict(t, recordStatements(t, server, []timedStatement{{text: "SET @count = 0", start: 1, end: 2},
		{client: 1, text: "UPDATE ports SET vlan = 7 WHERE id = 1", start: 4, end: 6},
		{text: "SELECT vlan, @count := @count + 1 FROM ports WHERE id = 1", start: 3, end: 7}}), server.Address, true)
}

// The second query is executed in advance to check the snapshot, and only the schema shows that it draws an ID.
func TestViewDrawsItsIDOnceInASnapshot(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	server.Connect(t).RequireStatement("CREATE SEQUENCE numbers; CREATE VIEW tickets AS SELECT nextval('numbers') AS id")
	log := recordScript(t, server, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM ports; SELECT id FROM tickets; COMMIT")
	server.Connect(t).RequireStatement("ALTER SEQUENCE numbers RESTART")
	knownissue.ExpectFailure(t, "live-view-draws-id-twice", "(from the scratch service)", getDivergence(t, newOptions(t, log, server.Address, 0)))
}

// getDivergence returns nil if all replies match.
func getDivergence(t *testing.T, options Options) error {
	t.Helper()
	result, _, err := simulateReplay(t, options)
	if requireNoError(t, err); result.Divergence != nil {
		return result.Divergence
	}
	return nil
}

// recordSnapshotAmongUpdates has a transaction whose first query overlaps 80 updates. Only its last query shows that the snapshot follows the 40th.
func recordSnapshotAmongUpdates(t *testing.T, server *sqltest.Server, lastStatements ...string) *eventtest.Log {
	server.Connect(t).RequireStatement("CREATE TABLE other (id int PRIMARY KEY)")
	statements := []timedStatement{{text: "SET @row = 0", start: 1, end: 2}, {text: "BEGIN", start: 3, end: 4}}
	for index := range 80 {
		if index == 40 {
			statements = append(statements, timedStatement{text: "SELECT count(*) FROM other", start: 5, end: 300})
		}
		statements = append(statements, timedStatement{client: 1, text: fmt.Sprintf("UPDATE ports SET vlan = %d WHERE id = 1", 100+index), start: 10 + 2*index, end: 11 + 2*index})
	}
	for index, text := range append(lastStatements, "COMMIT") {
		statements = append(statements, timedStatement{text: text, start: 310 + 2*index, end: 311 + 2*index})
	}
	return recordStatements(t, server, statements)
}

func TestQueryThatInitializesItsVariableChecksTheSnapshot(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.MySQL)
	log := recordSnapshotAmongUpdates(t, server, "SELECT @row := @row + 1, vlan FROM ports, (SELECT @row := 0) r ORDER BY id")
	requireNoError(t, getDivergence(t, newOptions(t, log, server.Address, 0, 1)))
}

func TestQueryThatUpdatesAVariableChecksTheSnapshot(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.MySQL)
	log := recordSnapshotAmongUpdates(t, server, "SELECT @row := @row + 1, vlan FROM ports ORDER BY id")
	knownissue.ExpectFailure(t, "live-variable-query-is-not-tried", "(from the scratch service)", getDivergence(t, newOptions(t, log, server.Address, 0, 1)))
}
