# A live replay executed a write that the server had never read

**Found by** an independent test that checked recorded requests against the promises.

**Symptom.** Redis had closed an idle connection. An `INCR` got the end of the stream, and its retry returned 2. The scratch server returned 3.

**Cause.** Every unanswered request was forwarded.

**Fix.** An unanswered Redis write is left out if, for each of its keys, the value is known before it, its own process finds a value after it, and the answered requests explain all values of the key.

**Limits.** It is still forwarded if no reply decides, for keys that expire, for lists and for other protocols.

**Cost.** None measured.

**Test.** `TestUnansweredWriteIsForwardedUnlessItHadNoEffect` in `internal/replay/live`.
