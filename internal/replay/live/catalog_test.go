package live

import (
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/internal/model/event/eventtest"
)

// The second GRANT fails only if it waits for the commit. The event trigger gives it that reply in a sequential recording.
func TestGrantFailsAfterItsWait(t *testing.T) {
	t.Parallel()
	server := sqltest.StartServer(t, sqltest.PostgreSQL)
	log := recordStatements(t, server, []timedStatement{
		{text: "BEGIN", start: 1, end: 2}, {text: "GRANT SELECT ON ports TO PUBLIC", start: 3, end: 4}, {text: "COMMIT", start: 20, end: 21},
		{isUnrecorded: true, text: `CREATE FUNCTION raise_error() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'tuple concurrently updated' USING ERRCODE = 'XX000'; END$$;
			CREATE EVENT TRIGGER conflict ON ddl_command_start WHEN TAG IN ('GRANT') EXECUTE FUNCTION raise_error()`},
		{client: 1, text: "BEGIN", start: 5, end: 6}, {client: 1, text: "GRANT INSERT ON ports TO PUBLIC", start: 7, end: 22}, {client: 1, text: "ROLLBACK", start: 23, end: 24},
		{isUnrecorded: true, text: "DROP FUNCTION raise_error CASCADE; REVOKE ALL ON ports FROM PUBLIC"}})
	if divergence, _ := runSequencer(t, newOptions(t, log, server.Address, 0, 1), func([]*step) {}); divergence != nil {
		t.Error(divergence)
	}
}

func TestConcurrentCreationFailsAfterItsWait(t *testing.T) {
	t.Parallel()
	const create = "CREATE TABLE IF NOT EXISTS links (id int)"
	server, log := sqltest.StartServer(t, sqltest.PostgreSQL), eventtest.NewLog()
	winner, loser := addSession(t, server, log, "winner"), addSession(t, server, log, "loser")
	winner.RequireStatement("BEGIN; " + create)
	for loser.SendStatement(create); strings.HasSuffix(winner.RequireStatement("SELECT count(*) FROM pg_locks WHERE NOT granted").Summary, `["0"]`); {
		time.Sleep(time.Millisecond)
	}
	winner.RequireStatement("COMMIT")
	addTimedExchange(loser.process, loser.ReadReply(), 1, 11)
	winner.RequireStatement("DROP TABLE links")
	winner.addStatement(2, 10, create)
	winner.RequireStatement("DROP TABLE links")
	requireVerdict(t, log, server.Address, true)
	winner.RequireStatement("SELECT FROM links")
}
