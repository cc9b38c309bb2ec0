# `--source` granted an allocation that had failed

- **Found by:** an independent test of the clients.
- **Symptom:** a Perl script that ran out of memory under `ulimit -v` diverged with an identical `--source`.
- **Cause:** `brk`, and other memory calls after a change of the layout, were answered without looking at the recorded results.
- **Fix:** an allocation fails if one of the same call and at most about its size fails in the recording before the next call that both sides must make. In a series of equal ones, the same one fails.
- **Limit:** the search ends with the current block of events.
- **Test:** `TestEditedScriptRunsOutOfMemoryAsRecorded`.
