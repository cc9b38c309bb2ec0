# Open: `exec-of-timeout-discounts-wait`

**Found by** an independent test of [an earlier fix](timeout-of-signal-handling-child-unconfirmed.md).

**Symptom.** In `bash -c 'mkdir logs; timeout 4 client'`, with a client that handles `SIGTERM`, `why` lowers the true cause to `unconfirmed`.

**Cause.** Bash becomes `timeout`, and `HasSupervisor` also counts the children that it had before that `execve`.

**Fix.** None was attempted.

**Test.** `TestKnownIssues/exec-of-timeout-discounts-wait` in `test/reproducers` is expected to fail.
