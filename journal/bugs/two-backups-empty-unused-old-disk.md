# Open: two later backups can empty an unused disk of an earlier release

**Found by** reading the code, in an independent test of the administrator's commands.

**Symptom.** A group is restored from old backups, and saves a run under an earlier release. It is then off for two weeks, and two stores get backups that are two epochs later than the first ones. The third store empties its disk, which had the only remaining copy of that run.

**Why no fix is possible.** That release saved no lineage. Its disk has an old epoch, old file times, and an object that the peers neither have nor remember removing. So has a plain old backup with a removed run, which must be emptied. Two of the run's three copies were overwritten first.

**Test.** `TestLaterBackupsDoNotEmptyAnUnusedDiskWithoutLineage` is expected to fail. `TestBackupWithoutLineageRevivesNothing` is the opposite case.
