# `live-count-diverges-before-other-write`

**Found by** an independent test of the fixes of live replay.

**Symptom.** A live replay diverges if a Redis write lost its reply, and `COPY`, `SUNIONSTORE`, or a count and another write, used its key before any read showed its value.

**Cause.** From reading: `examineWrite` stops at the first witness that is not a read, and inference guesses that the write took effect just before the read of its value.

**Fix.** The replay [tries the outcomes on the scratch server](live-forwards-write-after-its-count.md).

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite` and `TestGeneratedHistoriesNeitherDivergeNorLeaveAFalseState`.
