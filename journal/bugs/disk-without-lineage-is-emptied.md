# A second restore emptied a disk of an earlier release

**Found by** review of the [lineage](second-restore-empties-current-store.md).

**How it showed.** Two stores got backups from another branch of the group's history. The third, whose disk only an earlier release had written, emptied it and lost the only copy of a run.

**Cause.** An empty lineage counted as included in any other.

**Fix.** Such a disk is emptied only on evidence that it is a backup: its files are old, or the peers have met a later disk of the same store. The second does not count if the disk has its original file times and a recent epoch, as after a downgrade. The test of this fix revived runs with `cp -r` during a rolling upgrade, so a disk whose files are all younger than the peers' lineage counts as a backup too.

**Cost.** An old backup that is restored without its file times, in a stop in which the whole group is upgraded, is merged, which revives runs whose removal is forgotten. A disk of an earlier release that has itself been unused for two weeks cannot be told from a backup.

**Test.** `TestLaterBackupsDoNotEmptyADiskWithoutLineage` and `TestBackupsFromBeforeADowngradeDoNotEmptyADiskWithoutLineage`. `TestBackupWithoutLineageRevivesNothing` checks the other direction.
