# A value that a rollback or a view restored was a stale read

**Found by** an independent test of management scripts.

**Symptom.** The read had no edge from the change or the rollback.

**Cause.** Any return of an overwritten value showed a cache.

**Fix.** If only one key of a server with a hidden schema has such values, a write of another table or collection can explain each, and none is later replaced without a write, they count as derived. A cacheable HTTP response still counts as stale.

**Failed attempts.** At first any write of another key counted, for any number of keys. An independent check showed that audit rows then hid a lagging replica, and a write of a sibling hid a cache.

**Cost.** Behind a balancer with a replica, a single stale read after an unrelated write is no longer named, and a live replay [diverges there](live-single-stale-read-diverges.md).

**Test.** `TestRestoredValueIsNoStaleRead` and `TestValueRestoredThroughAViewIsNoStaleRead` in `internal/analysis/causal`.
