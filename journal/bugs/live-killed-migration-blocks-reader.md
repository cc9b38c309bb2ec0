# A killed session kept blocking a query behind `ALTER TABLE` in a live replay

**Found by** an independent test of live replay, as a regression of an unreleased fix.

**Symptom.** The replay diverged with "the statement waits for a lock".

**Cause.** The session was closed at the recorded death of its process, after the reply of the waiter, whose operations do not name the lock.

**Fix.** Before a waiting statement is given up, the killed sessions that may have ended by its reply are closed.

**Test.** `TestKilledHolderReleasesItsLockForAWaiter` in `internal/replay/live`.
