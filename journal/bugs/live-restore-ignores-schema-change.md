# A database was restored after `CREATE SCHEMA`

**Found by** an independent test with real programs.

**Symptom.** 32 attempts failed at that statement, and left the initial rows.

**Cause.** The digest of the schema lacked namespaces, types, roles and privileges.

**Fix.** It has them, and also databases, extensions, comments and the indexes of MariaDB.

**Test.** `TestRestoreIsCompleteOrChangesNothing` in `internal/replay/live`.
