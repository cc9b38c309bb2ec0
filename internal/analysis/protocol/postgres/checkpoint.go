package postgres

import (
	"cmp"

	"github.com/jackc/pgx/v5/pgproto3"
)

// userRelations selects the relations c, in namespaces n, that are neither the server's nor temporary.
const userRelations = `pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace AND n.nspname !~ '^(pg_|information_schema$)'`

// schemaDigest changes if a relation or a column is created, dropped or altered, or a materialized view is refreshed.
const schemaDigest = `(SELECT md5(coalesce(string_agg(concat_ws(' ', c.oid, c.relname, a.attname, a.atttypid, CASE c.relkind WHEN 'm' THEN c.relfilenode END), ',' ORDER BY c.oid, a.attnum), ''))
	FROM ` + userRelations + ` JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0)`

// createCheckpoint copies each table to a temporary one, and stores the statements that put the rows and the sequences back.
// The role "replica" disables triggers and foreign keys, and setting it here shows in time whether the user may.
const createCheckpoint = `DO $reprise$ DECLARE relation record; script text; position record; BEGIN
	SET LOCAL session_replication_role = replica;
	IF (SELECT sum(pg_table_size(c.oid)) FROM ` + userRelations + ` WHERE c.relkind = 'r') > 256 * 2 ^ 20 THEN RAISE 'the tables exceed 256 MiB'; END IF;
	SELECT coalesce('TRUNCATE ' || string_agg(c.oid::regclass::text, ', ') || ';', '') INTO script FROM ` + userRelations + ` WHERE c.relkind IN ('r', 'p');
	FOR relation IN SELECT c.oid, c.oid::regclass AS name, string_agg(quote_ident(a.attname), ', ') AS columns FROM ` + userRelations + `
			JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = '' WHERE c.relkind = 'r' GROUP BY c.oid LOOP
		EXECUTE format('CREATE TEMPORARY TABLE reprise_%s AS SELECT %s FROM ONLY %s', relation.oid, relation.columns, relation.name);
		script := script || format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE TABLE pg_temp.reprise_%s;', relation.name, relation.columns, relation.oid);
	END LOOP;
	FOR relation IN SELECT c.oid, c.oid::regclass AS name FROM ` + userRelations + ` WHERE c.relkind = 'S' LOOP
		EXECUTE format('SELECT last_value, is_called FROM %s', relation.name) INTO position;
		script := script || format('SELECT setval(%s::oid, %s, %L);', relation.oid, position.last_value, position.is_called);
	END LOOP;
	CREATE TEMPORARY TABLE reprise_checkpoint (restore_script text, digest text);
	INSERT INTO reprise_checkpoint VALUES (script, ` + schemaDigest + `);
END $reprise$`

const restoreCheckpoint = `DO $reprise$ BEGIN
	IF (SELECT digest FROM reprise_checkpoint) <> ` + schemaDigest + ` THEN RAISE 'the scripts have changed the schema'; END IF;
	SET LOCAL session_replication_role = replica;
	EXECUTE (SELECT restore_script FROM reprise_checkpoint);
END $reprise$`

func parseDatabaseName(request []byte) (database string, isStartup bool) {
	const lengthSize = 4
	var startup pgproto3.StartupMessage
	if len(request) < lengthSize || request[0] != 0 || startup.Decode(request[lengthSize:]) != nil {
		return "", false
	}
	return cmp.Or(startup.Parameters["database"], startup.Parameters["user"]), true
}
