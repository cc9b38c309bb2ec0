# A query with `id IS NULL` seemed to take no snapshot

- **Found by:** an independent test of the fixes to MySQL transactions, with a real server.
- **How it showed:** a later read of the transaction had a reversed edge. So it had after a query of `mysql.innodb_table_stats`, or with `JOIN ... ON 1=0 RIGHT JOIN`.
- **Cause:** the decoder assumed that `id` is a primary key, that `mysql` has no InnoDB table, and that the condition of a join applies to every source.
- **Fix:** those assumptions are removed.
- **Cost:** where they were right, the snapshot is [dated too early](myisam-query-counts-as-snapshot.md).
- **Test:** `TestInnoDBTakesTheSnapshotAtTheFirstRowAccess` in `analysis/protocol/sql`.
