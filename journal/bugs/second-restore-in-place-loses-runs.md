# Backups extracted in place on two stores made the third empty itself

Found by the test of the store fixes: 70 of 140 runs were gone.

**Cause.** The extraction left both lineage files, and their union vouched for both branches. Only the backup's index counted, so the other branch's bundles were deleted as uncommitted.

**Fix.** A lineage file names those that it replaces, so a second one shows an extraction (`store/overlay.go`). The store then rebuilds its index from all bundles, and vouches only for what both files had.
The first version also forgot the rest, and the test with faults showed that a backup with the only copy of a run was then emptied. Emptying now requires that the peers have had what either file had.

**Tests.** `TestLaterBackupsThatAreExtractedInPlaceLoseNothing`, `TestBackupOfAnotherBranchThatIsExtractedInPlaceIsMerged`.
