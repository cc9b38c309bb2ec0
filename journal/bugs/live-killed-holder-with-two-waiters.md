# A duplicate key or a table name delayed the close of a killed session

**Found by** an independent test, as a regression of an unreleased fix.

**Symptom.** In a live replay, an insert that had waited for the session got another ID.

**Cause.** Any failure, and `lock` in a name such as `ip_blocks`, counted as an observation of a lock.

**Fix.** Constraint violations do not count, and an insert that draws an ID counts only with `SKIP LOCKED`. With two waiters, 1 of 4 replays still diverged, as before the close was delayed. Counting `FETCH` too did not repair a `SKIP LOCKED` cursor, and was left out.

**Test.** `TestOnlyObserversOfLocksDelayAKilledSession` in `internal/replay/live`.
