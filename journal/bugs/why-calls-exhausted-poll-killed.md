# `why` called a polling loop that ran out of attempts killed

**Found by** an independent test of the fixes.

**Symptom.** A loop handled a `SIGHUP` in its last pause, slept on, and exited with 1. `why` said that the signal ended the wait.

**Cause.** The fix of [the opposite error](why-calls-killed-poll-a-timeout.md) counted any signal after the last attempt.

**Fix.** A signal does not count if an uninterrupted wait ended after it.

**Cost.** A loop whose handler only sets a flag, and which exits after the rest of its pause, is a `timeout`.

**Test.** `TestFixedIssues/why-calls-exhausted-poll-killed` in `test/reproducers`.
