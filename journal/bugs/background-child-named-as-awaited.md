# Open: `background-child-named-as-awaited`

**Found by** an independent test of `why`.

**Symptom.** If a shell is killed while it waits for a command, `why` can say that it waited for its background job.

**Cause.** For `wait4(-1)`, `FindSourceProcess` takes the child whose end is nearest, which holds only for a wait that returned.

**Fix.** None yet. Taking the last child for an interrupted wait, if only the first reads `/dev/null`, passed the reproducer, but has not run against the other tests.

**Test.** `TestKnownIssues/background-child-named-as-awaited` in `test/reproducers` is expected to fail.
