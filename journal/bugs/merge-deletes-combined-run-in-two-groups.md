# With two groups, a later backup deleted the restored runs of a combination

**Found by** an independent test of the fixes of the stores.

**Symptom.** With two groups, restored runs that only a failed combination keeps become `lost` if a store starts with a later backup, before which they had expired.

**Cause.** From reading: `readCoverage` sees only its own group. `CopyCoverage` copies pins and marks to the other groups, but not the record of a kept combination.

**Fix.** That of [two-merged-backups-expire-pinned-run](two-merged-backups-expire-pinned-run.md), which also has the cost. The merged store catches up only after the run has been copied, so the tombstone is harmless.

**Test.** `TestExpiryInALaterBackupDeletesNoRestoredRun`.
