# A live replay diverged at a single stale read after an unrelated write

**Found by** an independent check of [a fix](bug-rollback-at-other-url-taken-for-cache.md), as its regression.

**Symptom.** A replica behind a balancer returned an overwritten value once. On an identical server, `--live` diverged there if a write of another table lay between.

**Cause.** Inference attributes such a value to the other write, as it must for a view or a rollback, and the live replay excused only the reads that inference calls stale.

**Fix.** The live replay itself finds the HTTP and SQL reads of a value that a completed write had replaced, and that no write of that key can have restored. If only one read did so, on another connection than the write, it may get exactly the newer value, and is counted in the last lines.

**Failed attempt.** At first such a read could get any value. An independent check showed that a scratch server with another trigger was then `reproduced`.

**Cost.** A scratch server that lacks the view or the rollback gives that count instead of a divergence, as in the released versions, if just one read depends on it.

**Test.** `TestSingleStaleReadAfterAnUnrelatedWrite` and `TestSingleStaleResponseAfterAnUnrelatedWrite` in `internal/replay/live`.
