# The restore of one group released the runs of a combination

**Found by** an independent test of the operator's tools.

**Symptom.** With two groups, one was restored from a backup that preceded the `seal` of a failed combination. `ls` still listed the combination, but its passing runs expired, and it no longer opened.

**Cause.** The records that keep a member were only in the group of its run. Pins and marks are in every group.

**Fix.** `seal` copies them to every group that has room, by the same code.

**Cost.** With several groups, one more listing for each member, and its summary in each group. A combination of an earlier release gets the copies when it is sealed again.

**Test.** `TestCombinationOutlastsTheRestoreOfOneGroup`.
