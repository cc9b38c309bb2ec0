# A warning of `ROLLBACK TO` kept rolled-back writes

- **Found by:** an independent test of the fixes to MySQL transactions, with a real server.
- **How it showed:** after the creation of a temporary table, `ROLLBACK TO` was the writer of an InnoDB row, in place of the true writer.
- **Cause:** the warning that some writes could not be undone covers the whole transaction and names no table, but made every write since the savepoint an uncertain one.
- **Fix:** the warning is ignored.
- **Cost:** a [write to a MyISAM table](savepoint-rollback-hides-myisam-write.md) since the savepoint has no edges. A later fix has restored the edges.
- **Test:** `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
