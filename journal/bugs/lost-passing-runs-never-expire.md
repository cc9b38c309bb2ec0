# Open: the code of a lost group's passing runs stays

**Found by** an independent test of the stores' fixes.

**Symptom.** After a group was lost for good, the other kept the code of 5 of 40 passing runs.

**Cause.** Since [the fix for a rebuilt group](rebuilt-group-deletes-code-before-restore.md), only a tombstone shows that a stream is gone.

**Attempts.** The stores log the names, and `rm --force` removes them. The earlier behavior lost pinned runs.

**Test.** `TestCodeOfALostPassingRunExpires`, expected to fail.
