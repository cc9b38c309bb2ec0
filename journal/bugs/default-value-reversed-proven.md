# A default value proved a later write, or a cache

**Found by** an independent test of management scripts.

**Symptom.** After `no speed` or an HTTP `DELETE`, a read of the default got a `proven` edge from a write that was still in flight. If the default had been read before, it was a stale read.

**Cause.** A delete could leave only absence.

**Fix.** On a device or an HTTP server, a key that is never found absent may have a default. After a delete, its value makes an overlapping write only a guess, and shows no cache unless it is the deleted one.

**Cost.** None measured.

**Test.** `TestDefaultValueDoesNotProveAnOverlappingWrite` and `TestRestoredValueIsNoStaleRead` in `internal/analysis/causal`.
