# Open: `races-ignores-mkdir-lock`

**Found by** an independent test of the fixes.

**Symptom.** Each key under a `mkdir` or `O_EXCL` lock is listed as a race. Under `flock` an "overwritten write" was reported too.

**Cause.** Only decoded locks have intervals. Anomalies were listed without a check for a common lock.

**Fix.** The `flock` case is fixed, and an exclusive creation is no lost update. An attempt to take each shared exclusive creation for a lock [hid real races](races-takes-mkdir-p-for-a-lock.md), and was undone. A fix needs evidence that `EEXIST` stops the script.

**Test.** `TestExclusiveCreationIsALock` is expected to fail.
