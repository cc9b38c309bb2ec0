# A live replay executed a write that the server had never read

**Found by** an independent test that checked recorded requests against the promises.

**Symptom.** Redis had closed an idle connection. An `INCR` got the end of the stream, and its retry returned 2. The scratch server returned 3.

**Cause.** Every unanswered request was forwarded.

**Fix.** An unanswered Redis write is left out if, for each of its keys, the value is known before it, its own process finds a value after it, and the answered requests explain all values of the key.

**Failed attempt.** An independent check showed that a first version also left out a write of the same value with a time to live, and an `INCR` that another unanswered `DECR` had undone.
The write must now change each value, and other unanswered writes of the key must count in the same direction. That check also showed an unanswered `DECR` overtaking an earlier `INCR`, so such a write now follows the answered ones of its key.

**Limits.** It is still forwarded if no reply decides, for keys that expire, for lists and for other protocols.

**Cost.** None measured.

**Test.** `TestUnansweredWriteIsForwardedUnlessItHadNoEffect` and `TestUnansweredWritesOfOneCounter` in `internal/replay/live`.
