package mysql

import "fmt"

// These are compound statements, which MariaDB has and MySQL refuses.

const isUserSchema = `table_schema NOT IN ('mysql', 'information_schema', 'performance_schema', 'sys')`

const fail = `SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = `

// schemaDigest changes if a database, a table, a column, an index or a trigger is created, dropped or altered.
const schemaDigest = `(SELECT COALESCE(SUM(CRC32(definition)), 0) FROM (
	SELECT CONCAT_WS(' ', table_schema, table_name, column_name, column_type, column_default, column_key, is_nullable, extra) AS definition FROM information_schema.columns WHERE ` + isUserSchema + `
	UNION ALL SELECT CONCAT_WS(' ', table_schema, table_name, table_type, engine) FROM information_schema.tables WHERE ` + isUserSchema + ` AND table_type <> 'TEMPORARY'
	UNION ALL SELECT CONCAT_WS(' ', trigger_schema, trigger_name, action_statement) FROM information_schema.triggers
	UNION ALL SELECT CONCAT_WS(' ', table_schema, table_name, index_name, column_name) FROM information_schema.statistics WHERE ` + isUserSchema + `
	UNION ALL SELECT schema_name FROM information_schema.schemata) AS definitions)`

// otherSessions has a row for each other session, which changes whenever that session executes a statement.
const otherSessions = `SELECT id, IF(command = 'Sleep', query_id, UUID_SHORT()) AS version FROM information_schema.processlist WHERE id <> CONNECTION_ID() AND command <> 'Daemon'`

// totalSessionCount includes the sessions that have ended.
const totalSessionCount = `(SELECT variable_value + 0 FROM information_schema.global_status WHERE variable_name = 'CONNECTIONS')`

// createCheckpoint notes the other sessions, then copies each table to a temporary one, and lists the copies in another.
// It first waits about 5 s at most until they are idle, since a session is still listed as active just after its reply.
// Without the global privileges, information_schema hides columns, triggers and sessions. With --skip-grant-tables it lists no privileges.
// The text of a float is exact only in double precision.
const createCheckpoint = `BEGIN NOT ATOMIC
	DECLARE quote CHAR(1) DEFAULT CHAR(96);
	SET group_concat_max_len = 1048576, sql_mode = 'NO_AUTO_VALUE_ON_ZERO', time_zone = '+00:00', autocommit = 1, lock_wait_timeout = 10, innodb_lock_wait_timeout = 10;
	SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED;
	SET @attempt = 0;
	WHILE @attempt < 1000 AND EXISTS (SELECT 1 FROM information_schema.processlist WHERE id <> CONNECTION_ID() AND command NOT IN ('Daemon', 'Sleep') AND time < 60) DO
		SET @attempt = @attempt + 1 + SLEEP(0.005);
	END WHILE;
	SET @digest = ` + schemaDigest + `, @session_count = ` + totalSessionCount + `;
	CREATE TEMPORARY TABLE reprise_sessions AS ` + otherSessions + `;
	IF (SELECT SUM(REPLACE(grantee, CHAR(39), '') = CURRENT_USER() AND privilege_type IN ('SELECT', 'PROCESS', 'TRIGGER')) FROM information_schema.user_privileges) < 3 THEN
		` + fail + `'the user lacks a global privilege: SELECT, PROCESS or TRIGGER';
	ELSEIF (SELECT SUM(data_length) FROM information_schema.tables WHERE ` + isUserSchema + `) > 256 << 20 THEN
		` + fail + `'the tables exceed 256 MiB';
	ELSEIF EXISTS (SELECT 1 FROM information_schema.tables WHERE ` + isUserSchema + ` AND table_type IN ('SEQUENCE', 'SYSTEM VERSIONED')) THEN
		` + fail + `'there are sequences or system-versioned tables';
	END IF;
	CREATE TEMPORARY TABLE reprise_checkpoint AS SELECT
		CONCAT(quote, REPLACE(table_schema, quote, REPEAT(quote, 2)), quote, '.', quote, REPLACE(table_name, quote, REPEAT(quote, 2)), quote) AS name,
		CONCAT('reprise_', MD5(CONCAT(table_schema, CHAR(0), table_name))) AS copy, MAX(auto_increment) AS next_id, MAX(engine) <=> 'InnoDB' AS is_transactional,
		GROUP_CONCAT(CONCAT(quote, REPLACE(column_name, quote, REPEAT(quote, 2)), quote)) AS column_list,
		GROUP_CONCAT(CONCAT('IFNULL(MD5(', quote, REPLACE(column_name, quote, REPEAT(quote, 2)), quote, IF(data_type = 'float', ' + 0e0', ''), '), 0)')) AS digest_list
		FROM information_schema.tables JOIN information_schema.columns USING (table_schema, table_name)
		WHERE ` + isUserSchema + ` AND table_type = 'BASE TABLE' AND is_generated = 'NEVER' AND BINARY tables.table_name = columns.table_name AND BINARY tables.table_schema = columns.table_schema
		GROUP BY BINARY table_schema, BINARY table_name;
	IF EXISTS (SELECT 1 FROM reprise_checkpoint WHERE NOT is_transactional) AND EXISTS (SELECT 1 FROM information_schema.triggers WHERE trigger_schema <> 'sys') THEN
		` + fail + `'there are triggers, and tables that do not use InnoDB';
	END IF;
	FOR t IN (SELECT * FROM reprise_checkpoint) DO
		EXECUTE IMMEDIATE CONCAT('CREATE TEMPORARY TABLE ', t.copy, ' AS SELECT ', t.column_list, ' FROM ', t.name);
	END FOR;
	SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ;
END`

// checkSessions fails unless the only activity since the checkpoint is that of @own_count sessions. It waits for up to 10 s until these have ended.
const checkSessions = `SET @attempt = 0;
	REPEAT
		SET @has_new_session = EXISTS (SELECT 1 FROM (` + otherSessions + `) AS sessions WHERE id NOT IN (SELECT id FROM reprise_sessions)), @attempt = @attempt + 1;
		IF EXISTS (SELECT id, version FROM reprise_sessions EXCEPT ` + otherSessions + `) OR ` + totalSessionCount + ` <> @session_count + @own_count OR @attempt > 2000 THEN
			` + fail + `'another client has used it since the replay began';
		END IF;
		DO SLEEP(0.005 * @has_new_session);
	UNTIL NOT @has_new_session END REPEAT;`

// formatRestore returns one transaction, which writes only to InnoDB tables. It compares all tables with their copies, because
// triggers cannot be disabled. The second check of the sessions runs while all rows and gaps are locked, so a write
// of another client is either detected or follows the commit. A counter of IDs can only be set after that, and never falls below an ID in use.
func formatRestore(ownSessionCount int) string {
	return fmt.Sprintf(`BEGIN NOT ATOMIC
	DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
	SET foreign_key_checks = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO', @own_count = %d;
	`+checkSessions+`
	IF @digest <> `+schemaDigest+` THEN `+fail+`'the scripts have changed the schema'; END IF;
	START TRANSACTION;
	FOR t IN (SELECT * FROM reprise_checkpoint WHERE is_transactional) DO EXECUTE IMMEDIATE CONCAT('DELETE FROM ', t.name); END FOR;
	FOR t IN (SELECT * FROM reprise_checkpoint WHERE is_transactional) DO
		EXECUTE IMMEDIATE CONCAT('INSERT INTO ', t.name, ' (', t.column_list, ') SELECT ', t.column_list, ' FROM ', t.copy);
	END FOR;
	FOR t IN (SELECT * FROM reprise_checkpoint) DO
		SET @hash_rows = CONCAT('(SELECT SUM(CAST(CONV(LEFT(MD5(CONCAT_WS(0x2c, ', t.digest_list, ')), 15), 16, 10) AS UNSIGNED)) FROM ');
		EXECUTE IMMEDIATE CONCAT('SET @is_changed = NOT (', @hash_rows, t.name, ') <=> ', @hash_rows, t.copy, '))');
		IF @is_changed AND t.is_transactional THEN `+fail+`'the rows would differ from the copied ones';
		ELSEIF @is_changed THEN `+fail+`'the scripts have changed a table that does not use InnoDB';
		END IF;
	END FOR;
	`+checkSessions+`
	COMMIT;
	FOR t IN (SELECT * FROM reprise_checkpoint WHERE is_transactional AND next_id IS NOT NULL) DO
		EXECUTE IMMEDIATE CONCAT('ALTER TABLE ', t.name, ' AUTO_INCREMENT = ', t.next_id);
	END FOR;
END`, ownSessionCount)
}

// parseStartup returns no database, since a checkpoint covers all. Only a command has the sequence number 0.
func parseStartup(request []byte) (database string, isStartup bool) {
	return "", len(request) > headerSize && request[headerSize-1] != 0
}
