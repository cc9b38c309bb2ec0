# A rare stale read of a large run left wrong `likely` edges

**Found by** a review of the documented limits.

**Symptom.** With 160,000 operations and one stale read of the busiest key, a read that had missed a write of another key followed that write as `likely`.

**Cause.** Only 100,000 operations, from the least busy keys, were examined for stale reads and unrecorded writers.

**Fix.** All keys are examined, as they already were in periods.

**Cost.** An undivided index of 12 million generated events takes 14.8 s of CPU time instead of 11.4 s (means of two runs on four busy cores, together with the other fixes of that day).

**Test.** `TestRareStaleReadOfALargeRunLowersOtherKeys` in `internal/analysis/causal`.
