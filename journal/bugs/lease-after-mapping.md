# A write lease on a mapped file failed, or killed the script

- **Found by:** a review of [the fix for large files](agent-breaks-lease-of-large-file.md).
- **Symptom:** `F_SETLEASE` failed with `EAGAIN` once the agent had opened the file. If the lease came first, that open ended the script with `SIGIO`.
- **Fix:** before a write lease the shim copies an unsaved file to the ring, and the agent then uses that copy. After `EAGAIN` the shim asks the agent to replace its descriptor by a copy, and tries again.
- **Cost:** a refused lease waits for the agent, for at most `scan_timeout` in each of its pauses.
- **Not covered:** a file that is too large for either copy, one whose reads exceeded the ring, another script's mapping, and an open in the instant of the lease.
- **Test:** `TestScriptMayLeaseFileThatItHasMapped`.
