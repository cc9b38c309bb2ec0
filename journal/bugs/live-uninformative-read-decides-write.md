# Open: `live-uninformative-read-decides-write`

**Found by** tests and reviews of live replay.

**Symptom.** Where the [search for outcomes](../../docs/live-replay.md#requests-with-an-unknown-outcome) does not apply, a live replay can say `reproduced` with a false state if a read fits both outcomes of an unanswered write, as `LINDEX 0` does after `RPUSH`. So it can if a read finds a value that a transaction with a flush writes, and that the key already had.

**Cause.** The general rules probe the scratch service only without the write, since they cannot undo it. From reading the code, an unanswered blocking `XREADGROUP` is not examined at all, a `DBSIZE` of 0 decides a `FLUSHALL` for all databases,
and an unread `BZPOPMIN` of a filled key is not examined if a `ZADD` follows the close of its socket.

**Fix.** The search now covers flushes, blocking pops and `MOVE`. The general rules now know [which reads fit both outcomes of a flush](live-flush-decided-by-missing-key.md). With the search disabled, 2 of 1,500 generated histories still give a false state.

**Rejected.** Calling every write `undecided` that only a probe withholds would include the usual dropped write, which a later read does show.

**Test.** `TestUninformativeReadDecidesNoWriteWithoutASearch` is expected to fail.
