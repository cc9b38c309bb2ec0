# Open: `rollback-on-timeout-counts-as-commit`

**Found by** a review of the documented limits.

**Symptom.** With `innodb_rollback_on_timeout`, error 1205 rolls back a MySQL transaction. Its earlier writes count as committed by the next statement, and get edges.

**Cause.** An error has no status flags, and the decoder assumes the default, under which only the statement is undone.

**No fix was tried.** The flags of the next reply show that the transaction has ended, but prove nothing after `COMMIT` or a statement that commits implicitly.

**Test.** `TestTransactionThatALockTimeoutRollsBackWritesNoRow` in `internal/analysis/causal` is expected to fail.
