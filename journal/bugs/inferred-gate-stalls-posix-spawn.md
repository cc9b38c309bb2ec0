# Inferred gates deadlocked with the wait of a vfork

- **Found by:** An independent test of replay.
- **Symptom:** A short run with `posix_spawn`, a shared log and a `flock` stalled.
- **Cause:** The engine holds the return of a `vfork` until the child's exec, but the graph had no such edge. The sweep therefore kept an inferred gate that
  closed a cycle with that wait.
- **Fix:** The recorded edge `exec_return` leads from the child's first successful exec, or its last access, to the Exit of the `vfork`.
- **Cost:** One more edge for each `vfork`.
- **Test:** `TestVforkReturnsAfterTheExecOrTheEndOfItsChild`.
