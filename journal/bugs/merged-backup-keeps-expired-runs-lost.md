# Expired runs stayed lost after the merge of a later backup

**Found by** an independent test of the operator's tools.

**Symptom.** One of two groups was restored, and one of its stores then got a later backup. 9 of 16 runs that had expired between the backups were `lost`, and never expired.

**Cause.** The merge copies the restored streams to their next generation. [Revived starts](restored-group-lists-expired-runs-as-lost.md) were recognized only by a tombstone of the listed generation.

**Fix.** A tombstone of an earlier generation counts too, if it is [that of an expiry](merged-backup-of-running-script-stays-lost.md), in [a group without a copy](merged-run-expires-while-its-group-is-lost.md).

**Failed attempt.** Counting the tombstone of `rm` too deleted data: a test of the fix lost a group for longer than the retention period, and the other group expired its part of 4 of 24 merged runs whose failure was in the lost one. `TestMergedCopyOfARemovedRunIsNoRevivedStart` shows that.

**Cost.** None.

**Test.** `TestRevivedRunExpiresAfterTheMergeOfALaterBackup`.
