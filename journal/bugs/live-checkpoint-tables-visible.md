# Scripts saw the tables of the checkpoint

**Found by** an independent test of the clients.

**Symptom.** A query of `pg_tables` diverged on an identical database.

**Cause.** The checkpoint consisted of temporary tables and functions, which the catalog shows to every session.

**Fix.** It consists of holdable cursors and settings, which only its own session has.

**Test.** `TestScriptsDoNotObserveTrialsOrCheckpoints` and `TestRestoreIsCompleteOrChangesNothing` in `internal/replay/live`.
