# `live-applies-dropped-queue-command`

**Found by** an independent test of the replay.

**Symptom.** A live replay applies a dropped `LPOP`, `RPOPLPUSH`, `APPEND` or `XADD` and diverges, although the retry shows that it had no effect.

**Cause.** `findValueEvidence` has no evidence for a pop, an append or a stream entry, and `examineWrite` stops at the first witness that writes, which is the retry. An unanswered `XADD *` also keeps its `*`.

**Fix.** The replay [tries the outcomes on the scratch server](live-forwards-write-after-its-count.md). An unanswered `XADD *` gets an ID that only a read has returned, or the lowest that the stream accepts.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite` and `TestGeneratedHistoriesNeitherDivergeNorLeaveAFalseState`.
