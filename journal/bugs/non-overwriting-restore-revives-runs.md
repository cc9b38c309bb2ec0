# Object files that were added from a backup revived removed runs

**Found by** a review of the restore procedure.

**Symptom.** A backup of release 0.1.0 that is extracted into a data directory without overwriting anything brings back runs whose removal is forgotten.

**Cause.** Such a backup has no epoch or lineage, and was recognized only by its lock file.

**Failed attempt.** A store treated its disk as restored if an object file was created after the lineage file, with an earlier modification time. An independent test showed that a current store then emptied itself after `rsync -a` to a machine with a slower clock, or after its files were moved between disks. The change was undone.

**Fix.** Files and journals have a stamp, and an inventory lists the older ones. The others are [quarantined](../quarantine.md).

**Test.** `TestFilesThatAreAddedFromABackupAreQuarantined` and `TestCurrentDisksWithOtherFileTimesQuarantineNothing`.
