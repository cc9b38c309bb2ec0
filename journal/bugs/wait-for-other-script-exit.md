# Waiting for a process that is no child had no edge

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** Only `wait` and `SIGCHLD` were linked to an exit.
- **Fix:** `exit_check` also links `ESRCH`, the poll of a pidfd and an absent `/proc/PID`.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.
