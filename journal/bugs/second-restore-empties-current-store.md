# A second restore emptied the store with the only copy of newer runs

Found by the independent test of the operator's tools. A group was rebuilt from an old backup and saved new runs. Two stores then got a backup that was two weeks newer,
and the third emptied its directory. Every run since the first restore was gone, with no gap.

**Cause.** Two peers that were two epochs ahead in the disk's history counted as proof that they had had its data. A restore forks a history without founding a new one.

**Fix.** Each disk keeps a version vector over the incarnations of its group (`store/lineage.go`). It is emptied only if the peers' vectors include what it has had from them, and is merged otherwise.

Two simpler rules were rejected on paper. Comparing the disk's last write with the start of the peers' epoch misses a fork whose other branch has advanced since. Requiring the disk's own
incarnation would revive removed runs from the backup of a disk that was lost just after a start.
The first version kept 1,024 entries in all. The test of the fix showed that one store's crash loop then made an ordinary backup look forked, so the limit is now for each store (`TestLineageAfterManyStarts`).

**Cost.** A new directory, which earlier releases ignore, and one small file with three syncs for each checkpoint that follows a change. A disk that an earlier release wrote last has no vector, which [needed another rule](disk-without-lineage-is-emptied.md).
The vector advances at checkpoints, so two backups of running stores can vouch for up to 30 s more than they hold.

**Tests.** `TestLaterBackupsOnTwoStoresDoNotEmptyTheThird`. `TestBackupIsEmptiedAfterEveryDiskWasReplaced` checks the other direction.
