# `live-unanswered-blocking-pop-is-not-undecided`

**Found by** an independent test of the fixes.

**Symptom.** A live replay said `reproduced` after an unanswered `BLPOP`, although the scratch list kept a job that the real one lost. It diverged at an `LLEN` after a dropped one.

**Cause.** A blocking pop did not count as a write with an unknown outcome.

**Fix.** The outcome search executes it in a transaction, where it cannot block. One that finds no element counts as dropped and is not listed, so a worker that is killed while it waits still reproduces. If its connection failed, it may also have taken a later push.

**Cost.** The requests that share keys with such a pop are executed at least once more before the replay. An unread push after the failure can give a needless `undecided`.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite` and `TestPushDuringAFailedBlockingPopIsUndecided`.
