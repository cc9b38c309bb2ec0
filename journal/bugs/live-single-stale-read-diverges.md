# Open: a live replay diverges at a single stale read after an unrelated write

**Found by** an independent check of [a fix](rollback-at-other-url-taken-for-cache.md), as its regression.

**Symptom.** A replica behind a balancer returned an overwritten value once. On an identical server, `--live` diverged there if a write of another table lay between.

**Cause.** Inference attributes such a value to the other write, as it must for a view or a rollback, and the live replay excused only the reads that inference calls stale.

**Failed attempts.** The live replay excused each read of a value that a completed write had replaced. An independent check showed that a scratch server with another trigger was then `reproduced`.
A second version excused only a single read on another connection, if it got exactly the newer value. A scratch server that lacked the trigger was still `reproduced`, so that was undone too.

**No fix is possible.** A lagging replica and a trigger that restores the value give the same recording, and the same scratch reply if the trigger is missing. The divergence is the safer of the two errors.

**Test.** `TestSingleStaleReadAfterAnUnrelatedWrite` in `internal/replay/live` is expected to fail.
