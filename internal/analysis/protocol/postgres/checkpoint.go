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
	UNION ALL SELECT xmin::text FROM pg_enum UNION ALL SELECT xmin::text FROM pg_policy UNION ALL SELECT xmin::text FROM pg_inherits
	UNION ALL SELECT xmin::text FROM pg_namespace WHERE nspname !~ '^pg_' UNION ALL SELECT xmin::text FROM pg_type UNION ALL SELECT xmin::text FROM pg_extension
	UNION ALL SELECT s::text FROM pg_sequence s UNION ALL SELECT concat(oid, relacl, relowner, relrowsecurity) FROM pg_class UNION ALL SELECT xmin::text FROM pg_default_acl
	UNION ALL SELECT xmin::text FROM pg_authid UNION ALL SELECT xmin::text FROM pg_auth_members UNION ALL SELECT concat(oid, datname, datacl) FROM pg_database
	UNION ALL SELECT xmin::text FROM pg_db_role_setting UNION ALL SELECT xmin::text FROM pg_description UNION ALL SELECT xmin::text FROM pg_publication) AS versions (version))`

const largeObjectDigest = `(SELECT coalesce(sum(hashtextextended(xmin::text, 0)), 0) FROM (SELECT xmin FROM pg_largeobject_metadata UNION ALL SELECT xmin FROM pg_largeobject) AS versions)`

// otherSessions has an element for each other session of the database, which changes whenever that session executes a statement.
const otherSessions = `ARRAY(SELECT concat_ws(' ', pid, CASE state WHEN 'idle' THEN state_change ELSE clock_timestamp() END) FROM pg_stat_activity
	WHERE datname = current_database() AND pid <> pg_backend_pid() AND backend_type <> 'autovacuum worker')`

// totalSessionCount includes the sessions that have ended.
const totalSessionCount = `(SELECT d.sessions FROM pg_stat_database d WHERE datname = current_database())`

// checkWorkers fails if the server may start a background worker that writes. No count of sessions includes one, so it could come and go unnoticed.
const checkWorkers = `IF EXISTS (SELECT FROM pg_subscription s JOIN pg_database d ON d.oid = s.subdbid WHERE s.subenabled AND d.datname = current_database()) OR
		current_setting('shared_preload_libraries') !~ '^([ ,"]|[$]libdir/|auth_delay|auto_explain|passwordcheck|pg_prewarm|pg_stat_statements|pgaudit|plpgsql)*$' THEN
		RAISE 'a background worker of a subscription or of shared_preload_libraries may write to it';
	END IF;`

// checkSessions fails unless the only activity since the checkpoint is that of own_count sessions. It waits for up to 10 s until these have ended.
const checkSessions = `DECLARE saved_sessions text[] := current_setting('reprise.sessions'); sessions text[]; further_count bigint; BEGIN
	FOR attempt IN 1..2000 LOOP
		PERFORM pg_stat_clear_snapshot();
		sessions := ` + otherSessions + `;
		further_count := ` + totalSessionCount + ` - current_setting('reprise.session_count')::bigint - own_count;
		IF further_count > 0 OR NOT sessions @> saved_sessions OR attempt = 2000 THEN RAISE 'another client has used it since the replay began'; END IF;
		EXIT WHEN further_count = 0 AND sessions <@ saved_sessions;
		PERFORM pg_sleep(0.005);
	END LOOP;
END;`

// These are arguments of the server's format(), whose first parameter is a table.
const (
	rowDigest = `(SELECT sum(hashtextextended(ROW(t.*)::text, 0)) FROM ONLY %1$s t)`
	// copyRows also takes a cursor. Each row of that has the rows of 16 pages, in their stored order.
	copyRows = `DECLARE %2$s SCROLL CURSOR WITH HOLD FOR SELECT array_agg(t.* ORDER BY t.ctid) FROM ONLY %1$s t GROUP BY (t.ctid::text::point)[0]::bigint / 16 ORDER BY min(t.ctid)`
	// insertRows also takes that cursor, a statement that inserts an array of rows, and the rowDigest at the checkpoint.
	insertRows = `DECLARE copied refcursor := %2$L; batch %1$s[]; BEGIN
		MOVE ABSOLUTE 0 FROM copied;
		LOOP FETCH copied INTO batch; EXIT WHEN NOT FOUND; EXECUTE %3$L USING batch; END LOOP;
		IF ` + rowDigest + ` IS DISTINCT FROM %4$L THEN RAISE 'the rows would differ from the copied ones'; END IF;
	END`
)

// createCheckpoint notes the other sessions, then copies each table, and stores the statements that put the rows and the sequences
// back. It uses only cursors and settings, since the catalog shows temporary tables to the scripts. After ALTER SEQUENCE, a rollback also undoes setval.
const createCheckpoint = `SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET lock_timeout = '10s'; SET extra_float_digits = 3; SET statement_timeout = 0;
DO $reprise$ DECLARE relation record; script text; position record; digest numeric; BEGIN
	IF current_setting('is_superuser') = 'off' THEN RAISE 'the user is not a superuser'; END IF;
	PERFORM set_config('reprise.session_count', ` + totalSessionCount + `::text, false);
	PERFORM set_config('reprise.sessions', ` + otherSessions + `::text, false);
	` + checkWorkers + `
	IF (SELECT sum(pg_table_size(c.oid)) FROM ` + userRelations + ` WHERE c.relkind = 'r') > 256 * 2 ^ 20 THEN RAISE 'the tables exceed 256 MiB'; END IF;
	IF EXISTS (SELECT FROM pg_foreign_table) THEN RAISE 'there are foreign tables'; END IF;
	IF EXISTS (SELECT FROM pg_trigger WHERE tgenabled IN ('A', 'R') UNION ALL SELECT FROM pg_rewrite WHERE ev_enabled IN ('A', 'R')) THEN
		RAISE 'a trigger or rule is enabled ALWAYS or REPLICA';
	END IF;
	SELECT coalesce('TRUNCATE ' || string_agg(c.oid::regclass::text, ', ') || ';', '') INTO script FROM ` + userRelations + ` WHERE c.relkind IN ('r', 'p');
	FOR relation IN SELECT 'reprise_' || c.oid AS cursor_name, format('%I.%I', n.nspname, c.relname) AS name, string_agg(quote_ident(a.attname), ', ') AS columns FROM ` + userRelations + `
			LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = '' WHERE c.relkind = 'r' GROUP BY c.oid, n.oid LOOP
		EXECUTE format($text$` + copyRows + `$text$, relation.name, relation.cursor_name);
		EXECUTE format($text$SELECT ` + rowDigest + `$text$, relation.name) INTO digest;
		script := script || format('DO %L;', format($text$` + insertRows + `$text$, relation.name, relation.cursor_name,
			format('INSERT INTO %s %s OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($1)', relation.name, '(' || relation.columns || ')', relation.columns), digest));
	END LOOP;
	FOR relation IN SELECT c.oid, c.oid::regclass AS name FROM ` + userRelations + ` WHERE c.relkind = 'S' LOOP
		EXECUTE format('SELECT last_value, is_called FROM %s', relation.name) INTO position;
		script := script || format('ALTER SEQUENCE %s RESTART; SELECT setval(%s::oid, %s, %L);', relation.name, relation.oid, position.last_value, position.is_called);
	END LOOP;
	PERFORM set_config('reprise.restore_script', script, false), set_config('reprise.schema_digest', ` + schemaDigest + `::text, false),
		set_config('reprise.large_object_digest', ` + largeObjectDigest + `::text, false);
END $reprise$`

// formatRestore returns one transaction. The role "replica" disables triggers and foreign keys. The second check of
// the sessions runs while all tables are locked, so a write of another client is either detected or follows the commit.
func formatRestore(ownSessionCount int) string {
	return fmt.Sprintf(`SET TRANSACTION ISOLATION LEVEL READ COMMITTED; DO $reprise$ DECLARE own_count bigint := %d; BEGIN
	`+checkSessions+checkWorkers+`
	IF current_setting('reprise.schema_digest')::numeric <> `+schemaDigest+` THEN RAISE 'the scripts have changed the schema'; END IF;
	IF current_setting('reprise.large_object_digest')::numeric <> `+largeObjectDigest+` THEN RAISE 'the scripts have changed large objects'; END IF;
	SET LOCAL session_replication_role = replica;
	EXECUTE current_setting('reprise.restore_script');
	`+checkSessions+`
END $reprise$`, ownSessionCount)
}

func parseDatabaseName(request []byte) (database string, isStartup bool) {
	_, database, isStartup = ParseLogin(request)
	return database, isStartup
}

// ParseLogin returns the parameters of request if that is a startup message.
func ParseLogin(request []byte) (user, database string, isStartup bool) {
	const lengthSize = 4
	var startup pgproto3.StartupMessage
	if len(request) < lengthSize || request[0] != 0 || startup.Decode(request[lengthSize:]) != nil {
		return "", "", false
	}
	user = startup.Parameters["user"]
	return user, cmp.Or(startup.Parameters["database"], user), true
}
