# The statements of a trial changed the session of the script

**Found by** an independent test of the connectors.

**Symptom.** `SELECT ROW_COUNT()`, `SHOW lock_timeout` and `SHOW transaction_isolation` diverged on an identical database.

**Cause.** A trial ended with statements that reset the row count and the lock timeout, and a serializable transaction ran at another level.

**Fix.** A trial saves the lock timeout and puts it back. A statement with `ROW_COUNT()` and the one before it are forwarded without a trial. A transaction that asks for its level keeps it.

**Test.** `TestScriptsDoNotObserveTrialsOrCheckpoints` in `internal/replay/live`.
