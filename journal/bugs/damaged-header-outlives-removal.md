# A file with a damaged header outlived `rm`

**Found by** independent test of the stores, from reading.

**How it showed.** The payload of a run that was removed before the store had repaired the file stayed on its disk.

**Cause.** The header names the object, so no tombstone matched.

**Fix.** Once a store has caught up, it deletes such files unless it has restored them.

**Test.** `TestFileWithADamagedHeaderDoesNotOutliveItsRun`.
