# The restore of one group turned expired runs into failures for good

- **Found by:** Independent test of the stores.
- **Symptom:** Half of the runs that had expired since the backup were `lost`, and never expired.
- **Cause:** A tombstone names a run's objects in all groups, but took effect only in the group that had it.
- **Fix:** A lost start for which another group has a tombstone expires after a retention period, unless it has failed or is kept. A first attempt deleted at once every such run that was not clean. An independent test showed that this took complete failed runs, and defeated the restore of one group after another.
- **Test:** `TestRestoreOfOneGroupMakesNoExpiredRunLost`, `TestRemovedFailureStaysAfterTheRestoreOfOneGroup`.
- **Cost:** They are listed as `lost` for that period.
