# A deadlocked `DELETE` was taken to have waited for its own row

**Found by** the order check.

**Symptom.** A `likely` edge put it before a commit that had preceded it.

**Cause.** The failure counted as a read of the held lock of its row, although its cascade had waited for another.

**Fix.** The failure of a `DELETE` shows no state of that lock.

**Cost.** None measured.

**Test.** `TestDeadlockedDeleteShowsNoLockHolder` in `internal/analysis/causal`.
