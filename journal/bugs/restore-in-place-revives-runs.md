# A backup extracted into the data directory revived removed runs

Found by the independent test of the operator's tools. After `tar -xf` of a six-week-old backup over one store's directory, a removed run was back on all three stores.

**Cause.** The disk's epoch was that of its highest epoch file, so the backup's objects counted as current although their tombstones were forgotten.

**Fix.** The lineage file lists the epoch files. If an earlier one reappears, the disk returns to that epoch, and the rules for a backup apply. Emptying the disk at once would lose
everything if the operator had done the same on all three stores. The first version missed a backup of release 0.1.0, which has no epoch file, as the test of the fix showed.
That backup replaces the lock file, so a store now writes a byte to it and notices when it is empty again.

A related fault was found by reading: an upgraded disk saved its first epoch before its history, and after a crash of all three stores in between, a backup of 0.1.0 would have been merged. The history is now saved first.

**Tests.** `TestBackupOfTheFirstReleaseThatIsExtractedInPlaceRevivesNothing`, `TestBackupThatIsExtractedInPlaceRevivesNothing`, `TestUpgradedDiskSavesItsHistoryBeforeItsFirstEpoch`.
