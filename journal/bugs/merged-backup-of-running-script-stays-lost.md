# Runs stayed lost after a backup of running scripts and the merge of a later one

- **Found by:** an independent test of [a fix](merged-backup-keeps-expired-runs-lost.md). It was a regression: release 0.3.0 deletes such runs.
- **Symptom:** a backup is taken while scripts run, which then pass and expire. One of two groups is restored from it, and a later backup is merged. 3 to 6 of 12 runs stayed `lost` until `rm`.
- **Cause:** the restored stream is shorter than its tombstone says, so `findRevivedStreams` took the expiry for a removal.
- **Failed attempt:** counting every tombstone deleted events of failed runs.
- **Fix:** `FindExpiredCopies` probes with the maximum length, which only the tombstone of `rm` covers.
- **Cost:** none.
- **Test:** `TestCopyOfAnUnfinishedStreamExpiresAfterTheMergeOfALaterBackup`.
