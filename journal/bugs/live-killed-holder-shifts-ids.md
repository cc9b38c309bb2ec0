# An insert that had waited for a killed session got another ID in a live replay

**Found by** an independent test, as a regression of an unreleased fix.

**Symptom.** The replay diverged, or reported `reproduced` with that ID.

**Cause.** The session was closed only after a trial had met its lock and used up an ID.

**Fix.** The close is delayed only past the last request that may have observed a lock: one that failed, has unknown effects, is too long for its summary, or has `lock` in its text. That condition was [narrowed for inserts](live-killed-holder-with-two-waiters.md).

**Test.** `TestKilledHolderReleasesItsLockForAWaiter` in `internal/replay/live`.
