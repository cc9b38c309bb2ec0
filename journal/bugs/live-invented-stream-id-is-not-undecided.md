# `live-invented-stream-id-is-not-undecided`

**Found by** an independent test of the fixes.

**Symptom.** A live replay said `reproduced` after an unanswered `XADD *`, whose entry got an invented ID, or after an unanswered transaction with `SPOP`.

**Cause.** The search tried one choice of the server, and so found one final state.

**Fix.** A forwarded write is undecided if it stores a choice of the server that was not taken from a reply.

**Cost.** That also holds if the key is deleted later.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite`.
