# A merged run could expire again while its other group was lost

- **Found by:** an independent test of [a fix](merged-backup-keeps-expired-runs-lost.md), from reading the code.
- **Symptom:** expired runs are restored in both groups, and later backups are merged. One group is then lost. The other selected its part of those runs for expiry, so the restore of the lost group would not have completed them.
- **Cause:** the tombstone of the earlier generation counted in any group, also in the one that had copied the stream past it.
- **Fix:** it counts only in a group without a copied stream of the run.
- **Cost:** a run that is incomplete in the backups of all its groups stays `lost` until `rm` after such a merge, as it does without one.
- **Limit:** with three groups, the tombstone in a group that has no stream of the run [still counts](old-tombstone-takes-lost-run-for-removed.md).
- **Test:** `TestMergedCopyOfAnExpiredRunIsNoRevivedStartWhileAGroupIsLost`.
