# A connect to a dead server shifted the later connections of a Unix socket

- **Found by:** An independent test of the core.
- **Symptom:** A message was replayed as received before it was sent.
- **Cause:** The n-th connect was paired with the n-th accept, although the first had died in a backlog.
- **Fix:** A surplus connect that returned before the accept's socket listened is skipped.
- **Test:** `TestConnectInTheBacklogOfADeadServerIsNotPaired`.
