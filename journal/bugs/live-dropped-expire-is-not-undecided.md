# `live-dropped-expire-is-not-undecided`

**Found by** an independent test of the fixes.

**Symptom.** A live replay said `reproduced` after an unanswered `EXPIRE` of a key that already had a time to live.

**Cause.** The digest of a key ignored its expiry time.

**Fix.** The digest covers the expiry times. Those within 500 ms count as equal, since each execution measures them anew.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite`.
