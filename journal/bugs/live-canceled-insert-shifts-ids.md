# A canceled `INSERT` drew no ID in a live replay

**Found by** an independent test of live replay, as a regression of an unreleased fix.

**Symptom.** Later rows got other IDs.

**Cause.** Every canceled statement was skipped.

**Fix.** An insert that may have waited for another session is tried once, and then aborted. One without such a session is still skipped, since it may run for long.

**Test.** `TestCanceledInsertDrawsItsID` in `internal/replay/live`.
