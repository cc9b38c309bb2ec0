# Open: a live replay rolls back at a deadlock of `GET_LOCK` in a statement with a table

- **Found by:** an independent test of the fixes to MySQL transactions, with a real server.
- **How it shows:** the recorded transaction commits after the error, and `--live` diverges at a later read of its write.
- **Cause:** the request with the error keeps `IsAborted`, which the replay obeys, although the decoder resumes the transaction at the next reply.
- **No fix was tried:** the decoder has delivered that request before the next reply arrives.
- **Test:** `TestDeadlockOfNamedLocksInAQueryOfATableKeepsTheTransaction` in `replay/live` is expected to fail.
