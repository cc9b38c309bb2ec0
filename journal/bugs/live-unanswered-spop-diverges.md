# `live-unanswered-spop-diverges`

**Found by** an independent test of the clients and connectors.

**Symptom.** A live replay diverges after an `SPOP` that lost its reply, although a later read shows which member is gone.

**Cause.** The adapter took the member only from the reply, so the scratch service popped a random one.

**Fix.** The replay [tries the outcomes on the scratch server](live-forwards-write-after-its-count.md). Those of `SPOP` are an `SREM` of each member, up to 64, first of those that no later reply has.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite` and `TestGeneratedHistoriesNeitherDivergeNorLeaveAFalseState`.
