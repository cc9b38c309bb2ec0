# A canceled request lost its complete statements in a live replay

**Found by** an independent check of a fix.

**Symptom.** After a canceled `SAVEPOINT s; STATEMENT`, `ROLLBACK TO s` failed.

**Cause.** The abort was imposed in place of the whole request.

**Fix.** The statements that the reply completes are sent, followed by one that raises `query_canceled`. The reply is compared.

**Cost.** None measured.

**Test.** `TestCanceledBatchKeepsItsCompleteStatements` in `internal/replay/live`.
