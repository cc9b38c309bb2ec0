package live

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/sql/sqltest"
)

// checkpointCase is a checkpoint, a session of a script, and a restore.
type checkpointCase struct {
	name, protocolName string // of the only protocol, if any
	// setup is executed before the checkpoint, and script after it. Both come after statements on the table ports.
	setup, script, cleanup []string
	// checkpointSetup is executed in the session of the checkpoint.
	checkpointSetup string
	// pendingStatement is sent by another session before the checkpoint, without waiting for its reply.
	pendingStatement string
	// interfere is another client's activity. idle has been connected since before the checkpoint.
	interfere func(t *testing.T, server *sqltest.Server, idle *sqltest.Client)
	// query must return what it did at the checkpoint, or after a refusal what it did before the restore.
	query   string
	refusal string
}

const (
	otherClientRefusal = "another client has used it"
	foreignInsert      = "INSERT INTO ports VALUES (9, 9)"
	// createPostgresHook makes a restore execute a statement after it has emptied the tables.
	createPostgresHook = `CREATE TABLE extra (id int); INSERT INTO extra VALUES (1); CREATE FUNCTION hook() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
		IF current_setting('session_replication_role') = 'replica' THEN STATEMENT; END IF; RETURN true; END $$; ALTER TABLE extra ADD CHECK (hook())`
	createMariaDBHook = "CREATE TRIGGER hook BEFORE INSERT ON ports FOR EACH ROW IF @own_count IS NOT NULL THEN STATEMENT; END IF"
)

// privilegeColumns are those that the table mysql.db needs at least.
var privilegeColumns = strings.Join(strings.Fields("Select Insert Update Delete Create Drop Grant References Index Alter"), "_priv enum('N', 'Y'), ") + "_priv enum('N', 'Y')"

func formatHook(hook, statement string) []string {
	return []string{strings.Replace(hook, "STATEMENT", statement, 1)}
}

var checkpointCases = []checkpointCase{
	{name: "another session that stays idle"},
	{name: "a write of a client that has left", refusal: otherClientRefusal, interfere: func(t *testing.T, server *sqltest.Server, _ *sqltest.Client) {
		other := server.Connect(t)
		other.RequireStatement(foreignInsert)
		other.Close()
	}},
	{name: "a write of an older session", refusal: otherClientRefusal, interfere: func(_ *testing.T, _ *sqltest.Server, idle *sqltest.Client) {
		idle.RequireStatement(foreignInsert)
	}},
	{name: "a write of an older session that has left", refusal: otherClientRefusal, interfere: func(_ *testing.T, _ *sqltest.Server, idle *sqltest.Client) {
		idle.RequireStatement(foreignInsert)
		idle.Close()
	}},
	{name: "a changed default", script: []string{"ALTER TABLE ports ALTER vlan SET DEFAULT 5"}, refusal: "changed the schema"},

	{name: "every kind of table", protocolName: sqltest.PostgreSQL, setup: []string{`CREATE SCHEMA "Other.schema"; SET search_path = "Other.schema";
		CREATE TABLE parent (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, dropped int, "%s" float8, doubled int GENERATED ALWAYS AS (id * 2) STORED);
		ALTER TABLE parent DROP dropped; CREATE TABLE child (t json) INHERITS (parent); CREATE TABLE no_columns ();
		CREATE TABLE parts (id int REFERENCES parent ON DELETE CASCADE) PARTITION BY LIST (id); CREATE UNLOGGED TABLE part PARTITION OF parts DEFAULT;
		CREATE TABLE constants (one int GENERATED ALWAYS AS (1) STORED); CREATE SEQUENCE unused; ALTER TABLE parent ENABLE ROW LEVEL SECURITY;
		INSERT INTO parent ("%s") VALUES (0.1 + 1e-16), (NULL); INSERT INTO child (id, t) VALUES (7, '{ }'); INSERT INTO parts VALUES (1), (1), (2);
		INSERT INTO no_columns DEFAULT VALUES; INSERT INTO constants DEFAULT VALUES; SELECT lo_from_bytea(77, 'kept'); RESET search_path`},
		script: []string{`SET search_path = "Other.schema"; DELETE FROM parent; INSERT INTO parent DEFAULT VALUES; SELECT nextval('unused'); CREATE TEMPORARY TABLE own (id int)`},
		query: `SELECT md5(concat(schema_to_xml('Other.schema', true, false, ''), (SELECT count(*) FROM "Other.schema".no_columns), lo_get(77),
			(SELECT string_agg(s::text, '' ORDER BY sequencename) FROM pg_sequences s)))`, cleanup: []string{`DROP SCHEMA "Other.schema" CASCADE; SELECT lo_unlink(77)`}},
	{name: "an error in the restore", protocolName: sqltest.PostgreSQL, setup: formatHook(createPostgresHook, "RAISE 'injected'"), refusal: "injected"},
	{name: "a crash in the restore", protocolName: sqltest.PostgreSQL, setup: formatHook(createPostgresHook, "PERFORM pg_terminate_backend(pg_backend_pid())"), refusal: closedByServer},
	{name: "a generated value that cannot be repeated", protocolName: sqltest.PostgreSQL, refusal: "the rows would differ", setup: []string{
		`CREATE FUNCTION hook() RETURNS int IMMUTABLE RETURN 1; CREATE TABLE extra (id serial, value int GENERATED ALWAYS AS (hook()) STORED); INSERT INTO extra DEFAULT VALUES;
		CREATE OR REPLACE FUNCTION hook() RETURNS int IMMUTABLE RETURN 2`}, script: []string{"SELECT nextval('extra_id_seq')"}, query: "SELECT value, last_value FROM extra, extra_id_seq"},
	{name: "a changed large object", protocolName: sqltest.PostgreSQL, setup: []string{"SELECT lo_from_bytea(78, 'old')"}, script: []string{"SELECT lo_put(78, 0, 'new')"},
		refusal: "changed large objects"},
	{name: "a trigger that cannot be disabled", protocolName: sqltest.PostgreSQL, refusal: "enabled ALWAYS or REPLICA", setup: []string{
		"CREATE TRIGGER hook BEFORE UPDATE ON ports FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger(); ALTER TABLE ports ENABLE ALWAYS TRIGGER hook"}},
	{name: "an event trigger", protocolName: sqltest.PostgreSQL, cleanup: []string{"DROP EVENT TRIGGER audit"}, setup: []string{`CREATE FUNCTION hook() RETURNS event_trigger LANGUAGE plpgsql
		AS $$ BEGIN RAISE 'fired'; END $$; CREATE EVENT TRIGGER audit ON ddl_command_end WHEN TAG IN ('CREATE TABLE AS') EXECUTE FUNCTION hook()`}},
	{name: "a foreign partition", protocolName: sqltest.PostgreSQL, refusal: "foreign tables", setup: []string{`CREATE FOREIGN DATA WRAPPER wrapper; CREATE SERVER remote FOREIGN DATA WRAPPER wrapper;
		CREATE TABLE extra (id int) PARTITION BY LIST (id); CREATE FOREIGN TABLE part PARTITION OF extra DEFAULT SERVER remote`}},
	{name: "a new schema", protocolName: sqltest.PostgreSQL, script: []string{"CREATE SCHEMA tenant"}, refusal: "changed the schema"},
	{name: "a new role", protocolName: sqltest.PostgreSQL, script: []string{"CREATE ROLE tenant"}, refusal: "changed the schema"},
	{name: "a new privilege", protocolName: sqltest.PostgreSQL, script: []string{"GRANT SELECT ON ports TO PUBLIC"}, refusal: "changed the schema"},
	{name: "a new database", protocolName: sqltest.MySQL, script: []string{"CREATE DATABASE tenant"}, refusal: "changed the schema"},
	{name: "a subscription", protocolName: sqltest.PostgreSQL, refusal: "background worker", setup: []string{
		"CREATE SUBSCRIPTION feed CONNECTION 'host=/nonexistent' PUBLICATION feed WITH (connect = false)", "ALTER SUBSCRIPTION feed ENABLE"},
		cleanup: []string{"ALTER SUBSCRIPTION feed DISABLE", "ALTER SUBSCRIPTION feed SET (slot_name = NONE)", "DROP SUBSCRIPTION feed"}},
	{name: "no superuser", protocolName: sqltest.PostgreSQL, setup: []string{"CREATE ROLE ordinary"}, checkpointSetup: "SET SESSION AUTHORIZATION ordinary", refusal: "not a superuser"},
	{name: "too much data", protocolName: sqltest.PostgreSQL, refusal: "exceed 256 MiB", setup: []string{ // a page for each row
		"CREATE UNLOGGED TABLE extra WITH (fillfactor = 10) AS SELECT repeat('x', 500) FROM generate_series(1, 33000)"}},

	{name: "every kind of table", protocolName: sqltest.MySQL, setup: []string{"CREATE DATABASE `other``s`",
		"CREATE TABLE `other``s`.parent (id serial PRIMARY KEY, doubled int AS (value * 2) STORED, value float, hidden blob INVISIBLE, time timestamp(6))",
		"CREATE TABLE `other``s`.Parent (id int, name text) PARTITION BY HASH (id) PARTITIONS 2", "CREATE TABLE extra (name text) ENGINE MyISAM",
		"SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'; INSERT INTO `other``s`.parent (id, value, hidden, time) VALUES (0, 1.2345678, x'ff00', NOW(6)), (5, NULL, NULL, NOW(6))",
		"INSERT INTO `other``s`.Parent VALUES (1, 'a'), (1, 'a'), (2, 'A '); INSERT INTO extra VALUES ('kept')"},
		script: []string{"DELETE FROM `other``s`.parent; INSERT INTO `other``s`.parent (value) VALUES (1); UPDATE `other``s`.Parent SET name = 'A'"},
		query: "SELECT MD5(GROUP_CONCAT(CONCAT_WS(' ', p.id, doubled, value * 1e0, HEX(hidden), time, HEX(q.name), extra.name, auto_increment) ORDER BY p.id, q.id)) " +
			"FROM `other``s`.parent p, `other``s`.Parent q, extra, information_schema.tables WHERE BINARY table_name = 'parent'", cleanup: []string{"DROP DATABASE `other``s`"}},
	{name: "a session that is about to be idle", protocolName: sqltest.MySQL, pendingStatement: "DO GET_LOCK('started', 0), SLEEP(0.3)",
		checkpointSetup: "BEGIN NOT ATOMIC WHILE IS_FREE_LOCK('started') DO DO SLEEP(0.001); END WHILE; END"},
	{name: "an error in the restore", protocolName: sqltest.MySQL, setup: formatHook(createMariaDBHook, "SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'injected'"), refusal: "injected"},
	{name: "a crash in the restore", protocolName: sqltest.MySQL, setup: formatHook(createMariaDBHook, "KILL CONNECTION_ID()"), refusal: closedByServer},
	{name: "a trigger that changes only the letter case", protocolName: sqltest.MySQL, refusal: "the rows would differ", query: "SELECT name FROM extra", setup: []string{
		"CREATE TABLE extra AS SELECT 'a' AS name", "CREATE TRIGGER hook BEFORE INSERT ON extra FOR EACH ROW SET NEW.name = UPPER(NEW.name)"}},
	{name: "a changed MyISAM table", protocolName: sqltest.MySQL, setup: []string{"CREATE TABLE extra ENGINE MyISAM AS SELECT 'a' AS name"}, script: []string{"UPDATE extra SET name = 'A'"},
		query: "SELECT name FROM extra", refusal: "changed a table that does not use InnoDB"},
	{name: "a trigger beside a MyISAM table", protocolName: sqltest.MySQL, refusal: "there are triggers", query: "SELECT name FROM extra", setup: []string{
		"CREATE TABLE extra ENGINE MyISAM AS SELECT 'a' AS name", "CREATE TRIGGER hook BEFORE DELETE ON ports FOR EACH ROW DELETE FROM extra"}},
	{name: "a sequence", protocolName: sqltest.MySQL, setup: []string{"CREATE SEQUENCE extra"}, refusal: "sequences or system-versioned"},
	{name: "a system-versioned table", protocolName: sqltest.MySQL, setup: []string{"CREATE TABLE extra (id int) WITH SYSTEM VERSIONING"}, refusal: "sequences or system-versioned"},
	{name: "too much data", protocolName: sqltest.MySQL, refusal: "exceed 256 MiB", setup: []string{
		"CREATE TABLE extra ENGINE MyISAM AS SELECT REPEAT('x', 1 << 20) AS content FROM seq_1_to_257"}},
	// This case is the last, since it ends --skip-grant-tables.
	{name: "no global privileges", protocolName: sqltest.MySQL, refusal: "lacks a global privilege", setup: []string{`CREATE DATABASE mysql;
		CREATE TABLE mysql.global_priv (Host char(60) BINARY, User char(128) BINARY, Priv json, PRIMARY KEY (Host, User)) ENGINE MyISAM CHARACTER SET utf8mb3;
		CREATE TABLE mysql.db (Host char(60), Db char(64), User char(128), ` + privilegeColumns + `, PRIMARY KEY (Host, Db, User)) ENGINE MyISAM CHARACTER SET utf8mb3;
		CREATE TABLE mysql.tables_priv (Host char(60), Db char(64), User char(128), Table_name char(64), a int, b int, c int, d int, PRIMARY KEY (Host, Db, User, Table_name)) ENGINE MyISAM;
		CREATE TABLE mysql.columns_priv (Host char(60), Db char(64), User char(128), Table_name char(64), Column_name char(64), a int, b int,
			PRIMARY KEY (Host, Db, User, Table_name, Column_name)) ENGINE MyISAM;
		CREATE TABLE mysql.servers LIKE mysql.db;
		INSERT INTO mysql.global_priv VALUES ('127.0.0.1', 'fleet', '{"access": 65543}')`, "FLUSH PRIVILEGES"}},
}

// closedByServer is the refusal of a case whose restore gets no reply.
const closedByServer = "closed by the server"

// awaitOnlySession waits for the end of earlier sessions. MariaDB closes the socket of a killed one before it rolls back.
func awaitOnlySession(server *sqltest.Server, client *sqltest.Client) {
	for server.Protocol.Name == sqltest.MySQL && !strings.HasSuffix(client.RequireStatement("SELECT count(*) FROM information_schema.processlist WHERE command <> 'Daemon'").Summary, `["1"]`) {
		time.Sleep(time.Millisecond)
	}
}

func runCheckpointCase(t *testing.T, server *sqltest.Server, current checkpointCase) {
	statements, idle := server.Protocol.Trials, server.Connect(t)
	awaitOnlySession(server, idle)
	requireStatements := func(client *sqltest.Client, texts ...string) {
		for _, text := range texts {
			client.RequireStatement(text)
		}
	}
	getState := func(client *sqltest.Client) string {
		return client.RequireStatement("SELECT count(*), sum(id * vlan) FROM ports").Summary + client.RequireStatement(cmp.Or(current.query, "SELECT 1")).Summary
	}
	if requireStatements(idle, "DROP TABLE IF EXISTS extra CASCADE", resetPorts); server.Protocol.Name == sqltest.PostgreSQL {
		requireStatements(idle, "DROP FUNCTION IF EXISTS hook")
	}
	requireStatements(idle, current.setup...)
	expected, monitor := getState(idle), server.Connect(t)
	if current.pendingStatement != "" {
		idle.SendStatement(current.pendingStatement)
	}
	requireStatements(monitor, cmp.Or(current.checkpointSetup, "SELECT 1"))
	reply := monitor.RunStatement(statements.CreateCheckpoint)
	if !statements.IsError(reply.Reply) {
		script := server.Connect(t)
		requireStatements(script, append([]string{"UPDATE ports SET vlan = 7"}, current.script...)...)
		if current.interfere != nil {
			current.interfere(t, server, idle)
		}
		if current.refusal != "" {
			expected = getState(script)
		}
		script.Close()
		if monitor.SendStatement(statements.FormatRestore(1)); current.refusal == closedByServer {
			monitor.AwaitClose()
			reply.Reply = []byte(closedByServer)
		} else {
			reply = monitor.ReadReply()
		}
	}
	if current.refusal == "" && statements.IsError(reply.Reply) || !strings.Contains(string(reply.Reply), current.refusal) {
		t.Errorf("the reply is %q, expected the refusal %q", reply.Reply, current.refusal)
	}
	observer := server.Connect(t)
	if actual := getState(observer); actual != expected {
		t.Errorf("the state is %s, expected %s", actual, expected)
	}
	requireStatements(observer, current.cleanup...)
	for _, client := range []*sqltest.Client{idle, monitor, observer} { // a session that ends later would be activity in the next case
		client.Close()
	}
}

func TestRestoreIsCompleteOrChangesNothing(t *testing.T) {
	for _, protocolName := range []string{sqltest.PostgreSQL, sqltest.MySQL} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			server := sqltest.StartServer(t, protocolName)
			for _, current := range checkpointCases {
				if current.protocolName == "" || current.protocolName == protocolName {
					t.Run(current.name, func(t *testing.T) { runCheckpointCase(t, server, current) })
				}
			}
		})
	}
}
