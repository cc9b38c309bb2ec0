# Fixed: `backup-during-expiry-restores-lost-run`

- **Found by:** a check of clients' requests, with two groups and a retention of 40 s.
- **Symptom:** after the restore of all groups from one backup, a passing run that was near its expiry is `lost`. With a slow link to the second group, 4 of 12 runs that expired during `cluster backup` were `lost`, and they expired again within a minute. Without the slow link, none was.
- **Cause:** the copy of each group ends at its own moment. If a run expires between those, one copy has a part of it and the other its tombstone. That is the state after the [restore of one group](restored-group-lists-expired-runs-as-lost.md). The missing part had expired, so no kept data is lost.
- **Not attempted:** copying the later tombstones into the earlier copy could delete an object without the one that has replaced it. Following all groups until none has a new tombstone need not end while runs expire, and a restart of any store would fail the copies that are finished.
- **Fix:** `cluster restore` takes each run from all copies together, and omits what one of them has a tombstone for. Stores that start with the copies as their data directories still list the run as `lost` until it expires.
- **Tests:** `TestRunThatExpiresDuringABackupIsRestoredWholeOrNotAtAll`, `TestRunThatExpiredBetweenTwoDataDirectoriesExpiresAgain`.
