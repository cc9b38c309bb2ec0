# `--until` stopped inside an exec or a vfork

- **Found by:** An independent test of replay.
- **Symptom:** The trace had only the entry of the named access, and the status was 0.
- **Cause:** `Until.DecideEvent` held every event after it had first been asked about the Exit, including that Exit, which the feeder cannot pass at once for
  these two calls.
- **Fix:** It always lets that event proceed. The `exec_return` gate makes the child of a `vfork` reach its exec before the Exit is asked about.
- **Test:** `TestUntilCompletesVforkAndExec`.
