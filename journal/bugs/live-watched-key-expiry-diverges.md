# A failed `EXEC` diverged if `RENAME` had given the watched key its time to live

**Found by** an independent test of live replay, as a regression of an unreleased fix.

**Symptom.** A live replay against an identical Redis diverged.

**Cause.** The search for a cause of the abort ignored a time to live that had moved.

**Fix.** It uses the same list of expiring keys as the replay of expiries. `INCRBY key 0`, `PFCOUNT` and a time to live from before the recording still do not count as causes.

**Test.** `TestExpiryOfARenamedKeyExplainsAFailedExec` in `internal/replay/live`.
