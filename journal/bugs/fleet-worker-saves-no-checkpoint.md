# The workers of a fleet saved no checkpoint

- **Found by:** The first `failure10_cold` measure on the mixed run.
- **Cause:** The service takes a lock, whose path exists only in a local cluster. It took every error for another holder, and tried again without a message. All tests used a local cluster.
- **Fix:** A fleet's worker keeps the lock in its cache. Any other error is logged, and so is a watch that keeps failing.
- **Test:** `TestWorkerOfAFleetCheckpointsAFailure`, and a check of the mixed run.
