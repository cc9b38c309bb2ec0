# The restore of a group dropped later pins and marks

- **Found by:** Independent test of the stores.
- **Symptom:** Runs that were pinned after a backup expired once their group was restored from it.
- **Cause:** A pin was copied only to the groups that had a stream of the run. A copy in another group would also have been garbage while the lost group was empty.
- **Fix:** Pins and marks go to every group, and stay while a stream that they cover is absent without a tombstone.
- **Test:** `TestPinsAndMarksHoldAfterTheRestoreOfAnEarlierBackup`.
- **Cost:** One write for each group.
