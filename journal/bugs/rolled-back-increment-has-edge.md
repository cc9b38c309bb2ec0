# Open: an increment that was rolled back to a savepoint has an edge

- **Found by:** an independent test of the [edges of possibly rolled-back writes](rolled-back-write-reverses-waiting-update.md).
- **How it showed:** after a committed `v = v + 1`, a transaction with a temporary table ran `v = v + 10` on InnoDB and `ROLLBACK TO`. `edges` had a `write_read` guess from that write to a later read. `why` was right. It is a regression of the [edges for MyISAM writes](savepoint-rollback-hides-myisam-write.md).
- **Cause:** the temporary table gives the rollback the same warning as a MyISAM write. `needsWrite` accepts the earlier write as the explanation of the read only if its value is known.
- **Fix:** none is possible from these requests alone. On MariaDB 10.11, the eight statements of the test got identical reply bytes from an InnoDB row that started at 11 and a MyISAM row that started at 1. Both reads returned 12, and only the second needs the edge. Ignoring the warning after `CREATE TEMPORARY TABLE` would drop that true edge, so the edge stays a `guess`. `docs/sql.md` states the limit.
- **Test:** `TestRolledBackIncrementHasNoEdge` in `analysis/causal`, expected to fail.
