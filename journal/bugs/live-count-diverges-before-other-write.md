# Open: `live-count-diverges-before-other-write`

**Found by** an independent test of the fixes of live replay.

**Symptom.** A live replay diverges if a Redis write lost its reply, and `COPY`, `SUNIONSTORE`, or a count and another write, used its key before any read showed its value.

**Cause.** From reading: `examineWrite` stops at the first witness that is not a read, and inference guesses that the write took effect just before the read of its value.

**Fix.** [An attempt for a simpler case](live-forwards-write-after-its-count.md) did not cover this one, and was undone.

**Test.** `TestKnownIssues/live-count-diverges-before-other-write` in `test/reproducers` is expected to fail.
