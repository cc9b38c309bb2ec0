# The restore of one group turned expired runs into failures

- **Found by:** Independent test of the stores.
- **Symptom:** Half of the runs that had expired since the backup were `lost`, and never expired.
- **Cause:** A tombstone names a run's objects in all groups, but took effect only in the group that had it.
- **Fix:** The maintenance removes the streams of an incomplete run for which another group has a tombstone, unless the run is pinned or marked.
- **Test:** `TestRestoreOfOneGroupMakesNoExpiredRunLost`.
- **Cost:** They are listed for a few passes. To get removed runs back, all groups must be stopped before any is restored.
