# Object files that were added from a backup revived removed runs

**Found by** a review of the restore procedure.

**Symptom.** A backup of release 0.1.0 that was extracted into a data directory without overwriting anything brought back runs whose removal was forgotten.

**Cause.** Such a backup has no epoch or lineage, and was recognized only by its lock file.

**Fix.** At its start a store looks for an object file that was created after its own lineage file, with an earlier modification time. It then treats the disk as after any other restore.

**Cost.** One `statx` for each object file at a start. A copy without modification times, or on a file system without creation times, is not recognized: it looks like data that arrived just before a crash.

**Test.** `TestObjectFilesThatAreAddedFromABackupReviveNothing`.
