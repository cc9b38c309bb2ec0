# `live-unanswered-flush-is-not-undecided`

**Found by** a review of an earlier fix.

**Symptom.** After an unanswered `FLUSHDB` and a read of a key that never existed, a live replay said `reproduced` with a false state.

**Cause.** The outcome search skipped such a run, since its snapshots lacked the keys that no request names.

**Fix.** If a flush matters, the snapshots cover all keys of the scratch server, up to 1,000.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite`.
