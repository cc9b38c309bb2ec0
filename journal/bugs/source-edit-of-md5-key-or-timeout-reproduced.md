# An edited TCP MD5 key, priority or timeout was `reproduced`

- **Found by:** an independent test of the core.
- **Symptom:** `--source` accepted another key for `TCP_MD5SIG`, another scheduling priority, and `Event.wait(900)` in place of `Event.wait(0.1)`.
- **Cause:** the first two had no setting reader, and every futex wait was optional.
- **Fix:** they have readers. In a process that never had a second thread, a futex wait is a sleep: it is required, and its timeout is compared within 10 ms, or a second for the wall clock.
- **Not covered:** timeouts in a process with threads, which have [their own fix](source-edit-of-thread-timeout-reproduced.md). Other socket options of over 20 bytes, whose padding differs after any edit.
- **Test:** `TestEditOfUnrecordedArgumentDiverges`.
