# Open: writes that a lock timeout has rolled back can count as committed

- **Found by:** a review of the documented limits.
- **How it shows:** with `innodb_rollback_on_timeout`, the writes before error 1205 have edges if `COMMIT` follows, or a statement on a table with autocommit off.
- **Cause:** an error has no status flags, and both settings then give the same recording. The decoder assumes the default, under which only the statement is undone.
- **Partial fix:** if the next statement can neither end nor begin a transaction, its status flags decide. `TestTransactionThatALockTimeoutRollsBackWritesNoRow` in `analysis/causal` shows that.
- **Second partial fix:** otherwise `history` has a note, and if the next read of a written column returns the old value, the index treats the writes like those without a reply. `TestReadDecidesWhetherAWriteWasRolledBack` shows that. `races` and `why` follow the same read. Without one they state no race and confirm no cause.
- **Failed attempt:** marking the writes uncertain [hid the true writer](rollback-on-timeout-hides-writer.md).
- **Test:** `TestTransactionAfterAnErrorThatNoStatusFlagExplains` in `analysis/protocol/sql` is expected to fail.
