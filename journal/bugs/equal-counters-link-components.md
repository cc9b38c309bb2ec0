# Equal counters made one server feed another

**Found by** counting the edges of the mixed run, in which no component writes through to another. With 400 scripts and 7 million accesses it had 443,606 `two_hops` guesses. 44 were rejected, and so were 4 edges that the times gave.

**Cause.** The result of a Redis `INCR` counted as a value that the script had sent. Once it had four digits, it equaled a version that an unrecorded client had stored in PostgreSQL, and one long value was evidence enough.

**Fix.** A counter's result is not a sent value. A number of up to seven digits counts like a short value, which must explain most changes. The same recording now has no `two_hops` edge and no rejected one.
An edge whose direction the times give also keeps the gate at its send, where a guess could move it to the reply.

**Tests.** `TestEqualNumbersDoNotLinkComponents` and `TestCycleKeepsTheEdgeThatRecordedTimesGive` in `analysis/causal`.
