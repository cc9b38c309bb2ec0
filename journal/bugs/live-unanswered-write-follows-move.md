# `live-unanswered-write-follows-move`

**Found by** an independent test of the fixes.

**Symptom.** A live replay diverged if a script sent `MOVE` for a key after an unanswered write of it.

**Cause.** The keys of `MOVE` counted as unknown, which prevented the outcome search. The general rules forwarded the write after the `MOVE`.

**Fix.** The scope of `MOVE` is its key in both databases, so the search decides. The general rules are unchanged.

**Test.** `TestLaterRepliesDecideAnUnansweredRedisWrite`.
