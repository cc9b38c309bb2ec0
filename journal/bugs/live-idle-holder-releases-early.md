# A session that an idle timeout ended released its locks early in a live replay

**Found by** an independent test of live replay.

**Symptom.** Another script got a lock that it had been refused.

**Cause.** The request that learned of the timeout was dropped, so the connection closed after the one before.

**Fix.** That request becomes a close, which is placed like the close of a killed session.

**Cost.** None measured.

**Test.** `TestEndedSessionKeepsItsLocksForTheirObservers` in `internal/replay/live`.
