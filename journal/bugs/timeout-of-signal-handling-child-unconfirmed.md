# Open: `timeout-of-signal-handling-child-unconfirmed`

**Found by** an independent test of `why`.

**Symptom.** If `timeout` ends a child that handles `SIGTERM`, such as `ssh`, `why` lowers the true cause to `unconfirmed`.

**Cause.** `testExitStatuses` tests the status of a child that hung too, but `timeout` exits with 124 whatever it is. Earlier releases said `consistent`.

**Fix.** One attempt failed: skipping the trial for a wait whose process got a signal from its parent did not change the result.

**Test.** `TestKnownIssues/timeout-of-signal-handling-child-unconfirmed` in `test/reproducers` is expected to fail.
