# `MGET` of a list or hash was a read of an absent key

**Found by** a review of the documented limits.

**Symptom.** It got a `likely` edge to an overlapping `RPUSH` that it may have followed.

**Cause.** `MGET` returns nil for any key that is not a string.

**Fix.** Inference uses that nil only if the recording shows the key as a string and as nothing else.

**Test.** `misleading_test.go` in `internal/analysis/causal`.
