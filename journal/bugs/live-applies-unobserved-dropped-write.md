# `live-applies-unobserved-dropped-write`

**Found by** a review of the documented limits.

**Symptom.** A live replay applies a dropped write and says `reproduced` if no reply shows whether it took effect. It lists the write, but the scratch service's state is false.

**Cause.** The recording is the same whether the request or its reply was dropped.

**Fix.** No replay can decide the outcome, so it now ends with the status `undecided` and exit status 3, and names the write. In Redis that is so if the [search](live-forwards-write-after-its-count.md) finds two final states. Elsewhere it is so if no later reply can depend on the write and no later write replaces it.

**Cost.** A write that did arrive, and that nothing reads, gets the same status. Outside the search, any overlapping read counts as deciding. A write that took effect after the last read that lacks it still counts as dropped.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite` and `TestGeneratedHistoriesNeitherDivergeNorLeaveAFalseState`.
