package postgres

import (
	"cmp"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"
)

// userRelations selects the relations c, in namespaces n, that are neither the server's nor temporary.
const userRelations = `pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace AND n.nspname !~ '^(pg_|information_schema$)'`

// schemaDigest changes with any definition that a restore does not put back, and if a materialized view is refreshed.
const schemaDigest = `(SELECT sum(hashtextextended(version, 0)) FROM (
	SELECT concat_ws(' ', c.oid, n.nspname, c.relname, CASE c.relkind WHEN 'm' THEN c.relfilenode END) FROM ` + userRelations + `
	UNION ALL SELECT xmin::text FROM pg_attribute UNION ALL SELECT xmin::text FROM pg_attrdef UNION ALL SELECT xmin::text FROM pg_constraint
	UNION ALL SELECT xmin::text FROM pg_trigger UNION ALL SELECT xmin::text FROM pg_rewrite UNION ALL SELECT xmin::text FROM pg_proc
	UNION ALL SELECT xmin::text FROM pg_enum UNION ALL SELECT xmin::text FROM pg_policy UNION ALL SELECT xmin::text FROM pg_inherits) AS versions (version))`

const largeObjectDigest = `(SELECT coalesce(sum(hashtextextended(xmin::text, 0)), 0) FROM (SELECT xmin FROM pg_largeobject_metadata UNION ALL SELECT xmin FROM pg_largeobject) AS versions)`

// otherSessions has an element for each other session of the database, which changes whenever that session executes a statement.
const otherSessions = `ARRAY(SELECT concat_ws(' ', pid, CASE state WHEN 'idle' THEN state_change ELSE clock_timestamp() END) FROM pg_stat_activity
	WHERE datname = current_database() AND pid <> pg_backend_pid() AND backend_type <> 'autovacuum worker')`

// totalSessionCount includes the sessions that have ended.
const totalSessionCount = `(SELECT d.sessions FROM pg_stat_database d WHERE datname = current_database())`

// createFunctions defines check_sessions, which fails unless the only activity since the checkpoint is that of
// own_count sessions. It waits for up to 10 s until these have ended. compare_rows fails unless two tables are equal.
const createFunctions = `CREATE FUNCTION pg_temp.reprise_check_sessions(own_count bigint) RETURNS void LANGUAGE plpgsql AS $reprise$
DECLARE saved record; sessions text[]; further_count bigint; BEGIN
	SELECT * INTO saved FROM reprise_checkpoint;
	FOR attempt IN 1..2000 LOOP
		PERFORM pg_stat_clear_snapshot();
		sessions := ` + otherSessions + `;
		further_count := ` + totalSessionCount + ` - saved.session_count - own_count;
		EXIT WHEN further_count > 0 OR NOT sessions @> saved.sessions;
		IF further_count = 0 AND sessions <@ saved.sessions THEN RETURN; END IF;
		PERFORM pg_sleep(0.005);
	END LOOP;
	RAISE 'another client has used it since the replay began';
END $reprise$;
CREATE FUNCTION pg_temp.reprise_compare_rows(original regclass, copy regclass) RETURNS void LANGUAGE plpgsql AS $reprise$
DECLARE query text := 'SELECT sum(hashtextextended(ROW(t.*)::text, 0)) FROM ONLY %s t'; is_changed bool; BEGIN
	EXECUTE format('SELECT (%s) IS DISTINCT FROM (%s)', format(query, original), format(query, copy)) INTO is_changed;
	IF is_changed THEN RAISE 'the rows would differ from the copied ones'; END IF;
END $reprise$;`

// createCheckpoint notes the other sessions, then copies each table to a temporary one, and stores the statements
// that put the rows and the sequences back. After ALTER SEQUENCE, a rollback also undoes setval. The role "replica" disables event triggers.
const createCheckpoint = `SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET lock_timeout = '10s'; SET extra_float_digits = 3; SET statement_timeout = 0;
DO $reprise$ BEGIN IF current_setting('is_superuser') = 'off' THEN RAISE 'the user is not a superuser'; END IF; END $reprise$;
SET LOCAL session_replication_role = replica;` + createFunctions + `
DO $reprise$ DECLARE relation record; script text; position record; session_count bigint; sessions text[]; BEGIN
	session_count := ` + totalSessionCount + `;
	sessions := ` + otherSessions + `;
	IF (SELECT sum(pg_table_size(c.oid)) FROM ` + userRelations + ` WHERE c.relkind = 'r') > 256 * 2 ^ 20 THEN RAISE 'the tables exceed 256 MiB'; END IF;
	IF EXISTS (SELECT FROM pg_foreign_table) THEN RAISE 'there are foreign tables'; END IF;
	IF EXISTS (SELECT FROM pg_trigger WHERE tgenabled IN ('A', 'R') UNION ALL SELECT FROM pg_rewrite WHERE ev_enabled IN ('A', 'R')) THEN
		RAISE 'a trigger or rule is enabled ALWAYS or REPLICA';
	END IF;
	SELECT coalesce('TRUNCATE ' || string_agg(c.oid::regclass::text, ', ') || ';', '') INTO script FROM ` + userRelations + ` WHERE c.relkind IN ('r', 'p');
	FOR relation IN SELECT c.oid, c.oid::regclass AS name, string_agg(quote_ident(a.attname), ', ') AS columns FROM ` + userRelations + `
			LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = '' WHERE c.relkind = 'r' GROUP BY c.oid LOOP
		EXECUTE format('CREATE TEMPORARY TABLE reprise_%s AS SELECT * FROM ONLY %s', relation.oid, relation.name);
		script := script || format('INSERT INTO %s %s OVERRIDING SYSTEM VALUE SELECT %s FROM pg_temp.reprise_%s;' ||
			' SELECT pg_temp.reprise_compare_rows(%4$s::oid, ''pg_temp.reprise_%4$s'');', relation.name, '(' || relation.columns || ')', relation.columns, relation.oid);
	END LOOP;
	FOR relation IN SELECT c.oid, c.oid::regclass AS name FROM ` + userRelations + ` WHERE c.relkind = 'S' LOOP
		EXECUTE format('SELECT last_value, is_called FROM %s', relation.name) INTO position;
		script := script || format('ALTER SEQUENCE %s RESTART; SELECT setval(%s::oid, %s, %L);', relation.name, relation.oid, position.last_value, position.is_called);
	END LOOP;
	CREATE TEMPORARY TABLE reprise_checkpoint (restore_script text, session_count bigint, sessions text[], schema_digest numeric, large_object_digest numeric);
	INSERT INTO reprise_checkpoint VALUES (script, session_count, sessions, ` + schemaDigest + `, ` + largeObjectDigest + `);
END $reprise$`

// formatRestore returns one transaction. The role "replica" disables triggers and foreign keys. The second check of
// the sessions runs while all tables are locked, so a write of another client is either detected or follows the commit.
func formatRestore(ownSessionCount int) string {
	return fmt.Sprintf(`SET TRANSACTION ISOLATION LEVEL READ COMMITTED; DO $reprise$ BEGIN
	PERFORM pg_temp.reprise_check_sessions(%[1]d);
	IF (SELECT schema_digest FROM reprise_checkpoint) <> `+schemaDigest+` THEN RAISE 'the scripts have changed the schema'; END IF;
	IF (SELECT large_object_digest FROM reprise_checkpoint) <> `+largeObjectDigest+` THEN RAISE 'the scripts have changed large objects'; END IF;
	SET LOCAL session_replication_role = replica;
	EXECUTE (SELECT restore_script FROM reprise_checkpoint);
	PERFORM pg_temp.reprise_check_sessions(%[1]d);
END $reprise$`, ownSessionCount)
}

func parseDatabaseName(request []byte) (database string, isStartup bool) {
	const lengthSize = 4
	var startup pgproto3.StartupMessage
	if len(request) < lengthSize || request[0] != 0 || startup.Decode(request[lengthSize:]) != nil {
		return "", false
	}
	return cmp.Or(startup.Parameters["database"], startup.Parameters["user"]), true
}
