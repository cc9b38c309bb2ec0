# A deadlock of `GET_LOCK` in a statement with a table can hide a commit

- **Found by:** a comparison with MariaDB during the fix of [deadlocks of named locks](named-lock-deadlock-hides-commit.md).
- **How it showed:** the earlier writes of the transaction have no edges if `COMMIT` follows the error, or a statement on a table with autocommit off. So it is for a procedure, and with autocommit off whatever follows it.
- **Cause:** deadlocks of rows and of named locks have the same error, and only the former roll back. The decoder assumes the former. Conversely, with autocommit off, `SELECT LASTVAL(s)` after a deadlock of rows in a statement with `GET_LOCK` resumes the transaction.
- **Failed attempt:** keeping the writes as uncertain [hid the true writer](procedure-deadlock-commits-at-begin.md) after a deadlock of rows.
- **Partial fix:** if no status flag decides, the writes are [possible operations](savepoint-rollback-hides-myisam-write.md) of the next commit.
- **Cost:** the same as for that fix. The locks still count as released at the error.
- **Last fix:** `why`, `races` and `history` count such a write once a read returns its value. Until then `history` lists its request with a note. `TestFixedIssues` has a subtest with this name.
- **Tests:** `TestReadDecidesWhetherAWriteWasRolledBack` in `analysis/causal`, and `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
