# Open: a live replay of heavily contended SQL can diverge

**Found by** the order check.

**Symptom.** Of 27 saturated recordings of 8 scripts on 10 keys, 2 diverged on an identical server.

**Fixed in part.** In one, an `UPDATE` that matched no row was tried early and waited for a lock. PostgreSQL then keeps the lock of the row, which blocked a later statement. The search now also reverses such an update with the commit.

**Still open.** The other recording, of MariaDB, diverges in about half of its replays, for an unknown reason. A statement can also choose its rows before one commit and lock them after a second one of the same session. A client cannot pause a statement there without a lock that blocks that session too.

**Test.** `TestUpdateWithoutRowsNeedNotHaveWaited` in `internal/replay/live`. `TestStatementSpansAWriteOfItsOwnRow` is expected to fail.
