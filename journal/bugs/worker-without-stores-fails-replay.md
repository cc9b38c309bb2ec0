# One worker that could not reach the stores failed the replay

- **Found by:** an independent test of the core.
- **Cause:** the probe and the replay each had a copy of the rule for dropping a worker. The probe took one worker's error for that of the replay.
- **Fix:** both use the rule that needs the same error from two workers.
- **Test:** `TestWorkerThatCannotReachTheStoresIsDropped`.
