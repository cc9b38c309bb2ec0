# A deadlock against a plain query diverged in a live replay

**Found by** an independent test of live replay, as a regression of an unreleased fix.

**Symptom.** The victim was executed, and timed out.

**Cause.** Only statements that take row locks counted as the other side of a deadlock.

**Fix.** Any overlapping statement with operations counts.

**Test.** `TestPlainQueryIsARivalInADeadlock` in `internal/replay/live`.
