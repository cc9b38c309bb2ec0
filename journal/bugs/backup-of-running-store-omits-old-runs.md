# A file-by-file backup of a running store omitted old runs

**Found by** an independent test of the operator's tools.

**Symptom.** A group was restored from copies that were taken in name order while it ran. Ten of ten runs that had been pinned before the backup were absent.

**Cause.** A checkpoint moved their objects from files to a bundle, after `bundles/` was copied and before the files were. A store archived only from 256 objects, so on a quiet fleet those could be weeks old.

**Fix.** A store also archives fewer objects after 10 minutes. Only what was written shortly before the backup, or during it, can then move. The manual now says how to take a backup.

**Recent runs.** A store cannot tell that it is being copied, or for how long. Keeping each file after its object has moved would undo the archive, which exists to bound the number of files. [`cluster backup`](../backup.md) replaces such copies, and a store that starts with one warns.

**Cost.** Release 0.1.0 refuses the directory of a quiet store after 10 minutes, instead of after 256 objects.

**Also tried.** Three stores were copied by two passes of `rsync -a` without `--delete`, with removals, pins and archiving in between, and once with a new epoch. They logged a restore and rebuilt their indexes. All 135 runs passed `verify`, and none was revived.

**Test.** `TestBackupOfRunningStoresHasObjectsOlderThanArchiveDelay`. `TestBackupUnderLoadIsConsistentAndHasAllThatWasSaved`. `TestStoreWarnsOfACopyThatMayBeIncomplete`.
