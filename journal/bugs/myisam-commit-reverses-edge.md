# The commit of a table without transactions can reverse an edge

**Found by** an independent test of scripts.

**The recording cannot decide.** A script updates a row in a transaction, and its `COMMIT` runs from 50 to 70 ms. Another reads the new value, or updates the row, from 55 to 60 ms. Two histories give this recording:

1. The table is one of InnoDB, and the commit takes effect at 52 ms.
2. The table is one of MyISAM, the write has been visible since its statement, and the commit takes effect at 65 ms.

The engine is not in the traffic. A lower grade would apply to every hand-off of an InnoDB lock, on which `why` and live replay rely. In both histories the request follows the write itself, and the send of the `COMMIT` precedes its reply, so replay is not affected.

**Label.** The edge states `transactional_table`. See [assumptions](../edge-assumptions.md).

**Test.** `TestCommitAssumesATransactionalTable` in `internal/analysis/causal`.
