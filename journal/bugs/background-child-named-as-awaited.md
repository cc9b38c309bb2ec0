# `background-child-named-as-awaited`

**Found by** an independent test of `why`.

**Symptom.** If a shell is killed while it waits for a command, `why` can say that it waited for its background job.

**Cause.** For `wait4(-1)`, `FindSourceProcess` takes the child whose end is nearest, which holds only for a wait that returned.

**Fix.** An interrupted wait is for the last child, if the first opened `/dev/null` for reading, as a shell does for a background job, and the last did not. Other waits are unchanged.

**Test.** `TestFixedIssues/background-child-named-as-awaited` in `test/reproducers`.
