# `live-search-keeps-flushed-keys`, `live-search-applies-dropped-flush`

**Found by** an independent test of live replay. Both were regressions.

**Symptom.** With a key that the run never names, a replay of `FLUSHDB` and `DBSIZE` diverged if the flush or another write had no reply.

**Cause.** The outcome search emulates a flush by deleting only the keys of its snapshot, so it accepted a false execution.

**Fix.** A group with an unanswered flush, or with a flush and a read of a whole database, is not searched.

**Cost.** The general rules decide the unanswered writes of such a run.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite`.
