# `why` said that a child timed out which its parent had killed

**Found by** an independent test of `why`.

**Symptom.** `why` says that a child timed out if its parent timed out and killed it.

**Cause.** `describeTimeout` said so of any wait that a signal of the same script ended.

**Fix.** If the parent sent the fatal signal during the wait, the text says that the child was killed by its parent. The command of a supervisor such as `timeout` still times out. The kind is unchanged.

**Failed attempt.** A condition on `FindFatalSender` changed nothing, since that searches only other scripts for a signal without a handler.

**Cost.** None is known.

**Test.** `TestFixedIssues/killed-child-said-to-time-out` in `test/reproducers`.
