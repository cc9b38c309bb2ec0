# A value that a rollback or a view restored was a stale read

**Found by** an independent test of management scripts.

**Symptom.** The read had no edge from the change or the rollback.

**Cause.** Any return of an overwritten value showed a cache.

**Fix.** If another write can explain every such value of a server with a hidden schema, and none is later replaced without a write, they count as derived. A cacheable HTTP response still counts as stale.

**Cost.** Behind a balancer with a replica, a single stale read after an unrelated write is no longer named.

**Test.** `TestRestoredValueIsNoStaleRead` and `TestValueRestoredThroughAViewIsNoStaleRead` in `internal/analysis/causal`.
