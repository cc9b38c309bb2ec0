# One store's tombstone counted as that of its group

- **Found by:** reading the code. A unit test showed it.
- **Symptom:** an agent could take a stream for removed, and discard its spool, although two stores had it. A merged backup brings such a tombstone, which the others refuse for a pinned run.
- **Cause:** `probeStream` ended at the first store that answered with a tombstone.
- **Fix:** it waits for a second one, or for a quorum without one.
- **Cost:** the agent gets no answer while two stores of a group are down, or while two disagree and the third is down.
- **Test:** `TestTombstoneOnOneStoreDoesNotShowThatAStreamIsRemoved`.
