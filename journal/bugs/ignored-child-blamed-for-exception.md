# `why` blamed a child whose exit status Python ignored for an unrelated exception

**Found by** an independent test of `why`.

**Symptom.** `why` can blame a child whose exit status Python ignored for a later, unrelated exception.

**Cause.** The trial with the exit status 0 failed in the same way, but it does not count for a child whose output is captured. The pipe by which `subprocess` learns of a failed `execve` was taken for such output.

**Fix.** Handles that the child closed up to its `execve` are no output if the parent then got [an error of the interpreter](expected-nonzero-status-discounted.md) without using a path or receiving data. The child is then an `unconfirmed` lead, with the result of the trial.

**Failed attempt.** Without the condition on later input, the trial also discounted a child whose status the script read with `waitid`, which a trial does not change.

**Cost.** The child stays `consistent` without experiments, or if the script read anything after it, since that may have been the child's work.

**Test.** `TestFixedIssues/ignored-child-blamed-for-exception` in `test/reproducers`.
