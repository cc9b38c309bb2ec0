# A restore could discard the writes of a PostgreSQL background worker

**Found by** a review of the documented limits.

**Symptom.** A scratch database with an enabled subscription was restored whenever its worker was not running at the two checks.

**Cause.** The count of sessions omits background workers.

**Fix.** A database with an enabled subscription is not restored, and neither is one whose server preloads a library that is not known to be passive. The first divergence then stands.

**Failed attempts.** Looking for launchers in `pg_stat_activity`. One that connects to no database is not listed there.

**Cost.** No retries after a wrong order of commits on such a server.

**Test.** The case "a subscription" of `TestRestoreIsCompleteOrChangesNothing` in `internal/replay/live`.
