# Writes that a lock timeout had rolled back counted as committed

- **Found by:** a review of the documented limits.
- **How it showed:** with `innodb_rollback_on_timeout`, the writes before error 1205 belonged to the next statement, and had edges.
- **Cause:** an error has no status flags, and the decoder assumed the default, under which only the statement is undone.
- **Fix:** the status flags of the next reply decide. If that statement may itself end or begin a transaction, both settings give the same recording, and the writes are uncertain.
- **Cost:** they are uncertain with the default setting too, if `COMMIT` follows the timeout, or a statement on a table with autocommit off.
- **Test:** `TestTransactionThatALockTimeoutRollsBackWritesNoRow` in `analysis/causal`, and `TestMariaDBWriteBelongsToTheStatementThatCommitsIt` in `analysis/protocol/sql`.
