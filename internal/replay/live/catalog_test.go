package live

import (
	"testing"

	"reprise/internal/analysis/protocol/sql/sqltest"
	"reprise/testbed/knownissue"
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
	var err error
	if divergence, _ := runSequencer(t, newOptions(t, log, server.Address, 0, 1), func([]*step) {}); divergence != nil {
		err = divergence
	}
	knownissue.ExpectFailure(t, "live-overlapping-grants-diverge", "GRANT INSERT", err)
}
