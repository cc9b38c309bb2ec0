# A changed print diverged at the sleep that followed it

**Found by** an independent check of `--source`.

**Symptom.** After the text of a print was changed or the print was removed, `time.sleep` diverged with a deadline that differed by microseconds. So did a request with the time in it.

**Cause.** The recording was still at the old write, so the script's next clock read counted as added, and got another answer than the recorded one.

**Failed attempt.** Skipping the recorded write instead broke added prints. Python reads the monotonic clock for each print, so the reads cannot be aligned by their order.

**Fix.** A sleep with an absolute deadline is compared by its distance from the last read of the clock. A read that comes early gets the answer of the next equal one that no early read has got, if only optional calls lie between.

A first version gave all early reads one answer, which changed the timeout of `asyncio.sleep`.

**Limits.** After a removed print, a read of the monotonic clock can get an answer of that print, so a request that holds it diverges. `TestRemovedOutputKeepsAMonotonicRead` is expected to fail.

**Cost.** None measured.

**Test.** `TestEditedOutputKeepsTheFollowingClockReads` in `internal/replay`.
