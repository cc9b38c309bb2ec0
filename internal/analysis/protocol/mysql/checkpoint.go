package mysql

// These are compound statements, which MariaDB has and MySQL refuses.

const isUserSchema = `table_schema NOT IN ('mysql', 'information_schema', 'performance_schema', 'sys')`

// schemaDigest changes if a table or a column is created, dropped or altered.
const schemaDigest = `(SELECT COALESCE(SUM(CRC32(CONCAT_WS(' ', table_schema, table_name, column_name, column_type))), 0) FROM information_schema.columns WHERE ` + isUserSchema + `)`

// createCheckpoint copies each table to a temporary one, and lists the copies in another.
const createCheckpoint = `BEGIN NOT ATOMIC
	DECLARE quote CHAR(1) DEFAULT CHAR(96);
	SET @digest = ` + schemaDigest + `, group_concat_max_len = 1048576, sql_mode = 'NO_AUTO_VALUE_ON_ZERO';
	IF (SELECT SUM(data_length) FROM information_schema.tables WHERE ` + isUserSchema + `) > 256 << 20 THEN
		SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'the tables exceed 256 MiB';
	ELSEIF EXISTS (SELECT 1 FROM information_schema.tables WHERE ` + isUserSchema + ` AND table_type IN ('SEQUENCE', 'SYSTEM VERSIONED')) THEN
		SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'there are sequences or system-versioned tables';
	END IF;
	CREATE TEMPORARY TABLE reprise_checkpoint AS SELECT
		CONCAT(quote, REPLACE(table_schema, quote, REPEAT(quote, 2)), quote, '.', quote, REPLACE(table_name, quote, REPEAT(quote, 2)), quote) AS name,
		CONCAT('reprise_', MD5(CONCAT(table_schema, '.', table_name))) AS copy, MAX(auto_increment) AS next_id,
		GROUP_CONCAT(CONCAT(quote, REPLACE(column_name, quote, REPEAT(quote, 2)), quote)) AS column_list
		FROM information_schema.tables JOIN information_schema.columns USING (table_schema, table_name)
		WHERE ` + isUserSchema + ` AND table_type = 'BASE TABLE' AND is_generated = 'NEVER' GROUP BY table_schema, table_name;
	FOR t IN (SELECT * FROM reprise_checkpoint) DO
		EXECUTE IMMEDIATE CONCAT('CREATE TEMPORARY TABLE ', t.copy, ' AS SELECT ', t.column_list, ' FROM ', t.name);
	END FOR;
END`

// restoreCheckpoint compares the tables with their copies at the end, because triggers cannot be disabled.
const restoreCheckpoint = `BEGIN NOT ATOMIC
	IF @digest <> ` + schemaDigest + ` THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'the scripts have changed the schema'; END IF;
	SET foreign_key_checks = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO';
	FOR t IN (SELECT * FROM reprise_checkpoint) DO EXECUTE IMMEDIATE CONCAT('TRUNCATE ', t.name); END FOR;
	FOR t IN (SELECT * FROM reprise_checkpoint) DO
		EXECUTE IMMEDIATE CONCAT('INSERT INTO ', t.name, ' (', t.column_list, ') SELECT * FROM ', t.copy);
	END FOR;
	FOR t IN (SELECT * FROM reprise_checkpoint) DO
		IF t.next_id IS NOT NULL THEN EXECUTE IMMEDIATE CONCAT('ALTER TABLE ', t.name, ' AUTO_INCREMENT = ', t.next_id); END IF;
		EXECUTE IMMEDIATE CONCAT('SET @is_changed = EXISTS (SELECT ', t.column_list, ' FROM ', t.name, ' EXCEPT SELECT ', t.column_list, ' FROM ', t.copy,
			') OR (SELECT COUNT(*) FROM ', t.name, ') <> (SELECT COUNT(*) FROM ', t.copy, ')');
		IF @is_changed THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'triggers changed the rows while they were being restored'; END IF;
	END FOR;
END`

// parseStartup returns no database, since a checkpoint covers all. Only a command has the sequence number 0.
func parseStartup(request []byte) (database string, isStartup bool) {
	return "", len(request) > headerSize && request[headerSize-1] != 0
}
