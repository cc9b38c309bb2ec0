# `races` listed the requests under a `mkdir` lock

**Found by** an independent test of the fixes.

**Symptom.** Each key under the lock had an "overwritten write", and the directory a "lost update". Under `flock` the first was reported too.

**Cause.** Only decoded locks had intervals. Anomalies were listed without a check for a common lock.

**Fix.** An exclusive creation takes a lock if another actor creates that path too, and the creator removes it itself. It overwrites nothing. A write that the next holder of a lock replaces is no anomaly.

**Cost.** `why` does not use these intervals to name a broken lock, since a work directory that another script removes leaves the same recording. Where a [limit](../../docs/why.md#limits) drops the calls on the path, the lock is not seen.

**Test.** `TestExclusiveCreationIsALock`.
