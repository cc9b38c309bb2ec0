# `why` took a slow call for a timeout

**Found by** the scenario `sql_tables_of_two_schemas` of `test/why`, which failed once on an overloaded host.

**Symptom.** A delay of 60 ms at PostgreSQL's `Terminate` was the cause: "timed out: it waited 60ms".

**Cause.** Any call of over 50 ms on the connection of an unanswered request counted as an expired wait, also one that succeeded or could not block.

**Fix.** `Terminate` and MySQL's `COM_QUIT` have no missing reply. A complete send and a successful poll for buffer space are no timeout.
A poll with a timeout of 0 and a non-blocking transfer are no wait, however long they took, unless they form a loop.

**Regression.** An independent check found that the first fix lost a `sendmsg` that was cut short, and a long send after which the script's own deadline had passed.
A send of over 250 ms now counts if the script reports a timeout or was killed.

**Tests.** `TestSlowCallIsNoTimeout` and `TestLongSendCanUseUpATimeLimit` in `internal/debug/explain`.
