# A TCP timeout and a reconnect were refused as a cycle

- **Found by:** An independent test of replay.
- **Symptom:** `replay` of two hosts ended with "recorded edges form a cycle".
- **Cause:** After `ETIMEDOUT` a receive returns 0. That was matched with the peer's later close. Only edges within one host were checked against the times.
- **Fix:** After a connection error or the side's own `SHUT_RD`, the end of the stream follows a close on another host only if the clocks put that first. Any
  match between hosts that runs backward by more than the clock error is a `guess`, so a cycle rejects it and the run replays. The same review found that sends
  of threads were listed in order of their Exits, which could also close a cycle; they are now in order of entry.
- **Test:** `TestEndOfStreamAfterTimeoutDoesNotFollowALaterClose`, `TestMatchThatContradictsTheClocksIsAGuess`, `TestSendsOfThreadsAreMatchedInOrderOfEntry`.
