# The stores deleted a restored combination before the next group was restored

**Found by** an independent test of the operator's tools.

**Symptom.** Combinations were backed up, and then removed with one of their runs. Two groups were restored 20 s apart. 3 of 24 names were gone. Manifests, and the memory checkpoints of expired runs, were deleted in the same way.

**Cause.** A name is garbage once one of its runs is removed. The [delay for restored garbage](restored-run-stays-lost.md) needs a tombstone of the name in another group, but only the name's own group had one, and the restore had replaced it.

**Fix.** `rm` and the stores save the tombstone of a combination's objects in every group. The groups that hold the objects come last, so a failed attempt can be repeated.
An expiry also saves the tombstone of its derived objects in the groups of its streams.
Delaying all such garbage was rejected: after each `rm`, a name that does not open and a manifest with the removed run's command lines would stay for a day.

**Cost.** One more write to each group for such a removal. If it fails in between, the stores delete the garbage up to a day later. A combination that an earlier release has removed has no such tombstone: stop all groups before restoring it.

**Test.** `TestRestoredCombinationWaitsForItsRuns`, `TestRestoredCheckpointWaitsForItsStream`.
