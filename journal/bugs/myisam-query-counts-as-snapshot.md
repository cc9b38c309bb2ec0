# Open: a query of a MyISAM table counts as the snapshot

- **Found by:** a comparison with MariaDB during the fix of [queries that read no row](tableless-query-counts-as-snapshot.md).
- **How it shows:** the later reads of the transaction are dated at that query, although they can return the value of a later commit.
- **Cause:** InnoDB takes the snapshot at its first row access. The traffic shows neither the engine of a table, nor that the optimizer has refuted a condition, as with `IS NULL` on a `NOT NULL` column or `id = 1 AND id = 2`.
- **Failed attempt:** taking `id` for a primary key, and `mysql` and `sys` for schemas without InnoDB tables, [dated other snapshots too late](null-id-query-takes-no-snapshot.md). The reply does not show it. Only the values that the transaction reads later can refute the snapshot, and the inference compares those for the isolation level of a whole server, not for one transaction.
- **Test:** the subtests of `TestInnoDBTakesTheSnapshotAtTheFirstRowAccess` in `analysis/protocol/sql` are expected to fail.
