# Open: `background-child-named-as-awaited`

**Found by** an independent test of `why`.

**Symptom.** If a shell is killed while it waits for a command, `why` can say that it waited for its background job.

**Cause.** For `wait4(-1)`, `FindSourceProcess` takes the child whose end is nearest, which holds only for a wait that returned.

**Failed attempt.** Taking the last child for an interrupted wait, if only the first reads `/dev/null`, passed the reproducer. An independent test then showed that it names the last job in `A & p=$!; B | cat & wait $p`, where the answer had been right. It was undone.

**Test.** `TestKnownIssues/background-child-named-as-awaited` in `test/reproducers` is expected to fail.
