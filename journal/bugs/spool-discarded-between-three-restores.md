# An agent discarded its spool between the restores of three groups

- **Found by:** an independent test of the fix for [two groups](spool-discarded-between-two-restores.md).
- **Symptom:** a host is off with the ends of 18 runs in its spool. The runs are removed, and three groups are restored one after the other. The host returns after the first restore, and discards the files of 7 runs, which come back without an end. With the fix it discards none, and all 18 if no group is restored.
- **Cause:** the tombstones in two groups decided, and the restored group had neither the stream nor its witness.
- **Fix:** with three groups or more, `rm` first saves a removal marker for each stream in every group. If only some groups have it, the agent holds the file back.
- **Rejected:** saving the stream's own tombstone in every group. In a group that is never restored, it would make a later loss of the restored stream look like a removal.
- **Cost:** one more write to each group for `rm`, and one more probe for each removed origin. If a group is added or rebuilt between the removal and the host's return, the file awaits the operator.
- **Limit:** an expiry and earlier releases save no marker, and a file that is sent [can still be lost](spool-lost-between-restores.md).
- **Test:** `TestSpoolIsKeptBetweenTheRestoresOfThreeGroups`, `TestSpoolIsDiscardedAfterARemovalWithoutMarkers`.
