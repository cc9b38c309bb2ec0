# Runs stayed lost when two groups were restored one after the other

**Found by** an independent test of the fixes of the stores.

**Symptom.** If two groups were restored from one backup a minute apart, runs that had expired or been removed since could stay `lost`.

**Cause.** Links, pins, summaries and checkpoints are garbage once their stream has a tombstone. The group that was not yet restored still had it, so the stores deleted them from the first group.

**Fix.** A tombstone names a run's objects in all groups. An object that exists although another group's tombstone names it has been restored, whereas no tombstone names that of a late writer. Such garbage is kept for a day, or for the retention period if that is shorter.

**Cost.** After the restore of only one group, or an `rm` that fails between two groups, that garbage is deleted a day later.

**Test.** `TestRestoredGroupKeepsItsObjectsUntilTheNextGroupIsRestored`.
