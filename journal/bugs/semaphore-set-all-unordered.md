# `semctl` with `SETALL` ordered nothing

- **Found by:** a review of the documented limits.
- **How it showed:** a script that waited for a semaphore replayed before the one that had set it.
- **Cause:** semaphores were matched one by one, and `SETALL` names none.
- **Fix:** they are grouped by set. The last `SETALL` before a use counts as a `SETVAL` of that semaphore.
- **Test:** `TestAssignmentOfASemaphoreSetIsOrdered` in `analysis/causal`, and `TestReplayKeepsTheOrderOfLocalChannels` in `test/e2e`.
