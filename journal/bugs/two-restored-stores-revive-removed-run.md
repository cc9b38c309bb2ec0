# Two restored stores revived a removed run

**Found by** a review of the documented limits.

**Symptom.** A removed run returned, with its secrets, if two stores were restored from a backup that had it.

**Cause.** The third store had merged 256 tombstones into one without signatures. The two restored stores did not accept its removal, and outvoted it.

**Fix.** The merging store and one peer sign the merged tombstone. The peer signs only removals that it has made, so one store still deletes nothing.

**Cost.** One request and two signatures for each merge. Tombstones that earlier releases have merged stay unsigned until they are merged again or forgotten.

**Test.** `TestTwoRestoredStoresAcceptAMergedTombstone`.
