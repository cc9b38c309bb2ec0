# `why` discounted a wait that `timeout` ended if the child handled `SIGTERM`

**Found by** an independent test of `why`.

**Symptom.** If `timeout` ends a child that handles `SIGTERM`, such as `ssh`, `why` lowers the true cause to `unconfirmed`.

**Cause.** `testExitStatuses` tested the status of the child that hung, but `timeout` exits with 124 whatever it is.

**Fix.** If a parent sent its only child a signal, and then exited with at least 124 or was killed, the trial changes the status of that parent. That also holds for a descendant which still ran at the signal. No trial runs if that parent is the script.

**Failed attempt.** Skipping the trial for a wait whose process got a signal from its parent did not change the result.

**Cost.** A shell that becomes `timeout` is [still open](exec-of-timeout-discounts-wait.md). `timeout 1 ssh ... || true` is still `unconfirmed`.

**Test.** `TestFixedIssues/timeout-of-signal-handling-child-unconfirmed` in `test/reproducers`.
