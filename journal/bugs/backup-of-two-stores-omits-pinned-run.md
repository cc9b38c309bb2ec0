# Open: `backup-of-two-stores-omits-pinned-run`

**Found by** an independent test of the fixes of the stores.

**Symptom.** If one store is down, and another has just started with a backup before which a pinned run had expired, a new backup omits that run and exits with 0.

**Cause.** `copyTombstone` asks for a confirmation only if all three stores answer.

**Fix.** `76144b8f` fixed the case in which all three stores run. This one was not attempted.

**Test.** `TestKnownIssues/backup-of-two-stores-omits-pinned-run` in `test/reproducers` is expected to fail.
