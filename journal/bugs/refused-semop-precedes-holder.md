# A refused semaphore replayed before its holder took it

- **Found by:** Independent test of the reports.
- **Symptom:** A `semop` with `IPC_NOWAIT` had no edge.
- **Cause:** Failed calls were skipped.
- **Fix:** A failed System V or POSIX call reads the value, and follows the last change.
- **Test:** `TestSemaphoreSharedAcrossFork`.
- **Cost:** None.
