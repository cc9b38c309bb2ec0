# `live-withholds-write-that-sismember-shows`

**Found by** an independent test of the fixes of live replay.

**Symptom.** A live replay withholds an unanswered `SADD` that took effect late, and diverges, if only `SISMEMBER` shows it.

**Cause.** From reading: the reply of `SISMEMBER` counted as no evidence of the write, so that of an earlier read stood.

**Fix.** The replay [tries the outcomes on the scratch server](live-forwards-write-after-its-count.md).

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite` and `TestGeneratedHistoriesNeitherDivergeNorLeaveAFalseState`.
