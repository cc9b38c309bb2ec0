# A backup of two stores omitted a restored run

**Found by** an independent test of the fixes of the stores.

**Symptom.** If one store is down, and another has just started with a backup before which a pinned run had expired, a new backup omits that run and exits with 0.

**Cause.** `copyTombstone` asks for a confirmation only if all three stores answer.

**Fix.** That of [two-merged-backups-expire-pinned-run](two-merged-backups-expire-pinned-run.md), which also has the cost. The merged store catches up only after the run has been copied, so the tombstone is harmless.

**Test.** `TestExpiryInALaterBackupDeletesNoRestoredRun`.
