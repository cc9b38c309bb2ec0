# A write that was redirected to a login page was acknowledged

**Found by** an independent test of management scripts.

**Symptom.** `why` confirmed a stale read from a cache that did not exist.

**Cause.** 302 meant success for every write.

**Fix.** If `Location` names a login page, the outcome is unknown.

**Cost.** None measured.

**Test.** `TestOutcomeOfRedirectedOrUnfinishedWrite` in `internal/analysis/protocol/decode`.
