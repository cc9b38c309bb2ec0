# A node that was restarted right after `kill -9` exited

- **Found by:** A load that restarted an agent 50 ms after killing it.
- **Cause:** A killed process keeps its lock while the kernel frees its memory, so its successor said "already running". The agent's directories allowed for that, but the lock of every node comes first.
- **Fix:** A node waits up to 5 s for the exit of the lock's holder, which also frees its ports and its data directory.
- **Test:** `TestLockIsAcquiredOnceItsHolderHasExited`.
