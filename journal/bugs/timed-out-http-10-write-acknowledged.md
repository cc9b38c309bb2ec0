# A write that timed out in a body without a length was acknowledged

**Found by** an independent test of management scripts.

**Symptom.** A later read of the old value was attributed to a cache.

**Cause.** Such bodies were excluded from the check for a timeout.

**Fix.** They are included.

**Cost.** None measured.

**Test.** `TestOutcomeOfRedirectedOrUnfinishedWrite` in `internal/analysis/protocol/decode`.
