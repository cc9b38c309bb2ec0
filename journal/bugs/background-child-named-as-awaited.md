# `why` said that a killed shell waited for its background job

**Found by** an independent test of `why`.

**Symptom.** If a shell is killed while it waits for a command, `why` can say that it waited for its background job.

**Cause.** For `wait4(-1)`, `FindSourceProcess` took the child whose end is nearest, which holds only for a wait that returned.

**Fix.** If an earlier child opened `/dev/null` in place of its standard input, and the last child runs a program with the script's own, the interrupted wait was for the last child. That holds [only if](later-job-named-as-awaited.md) the child whose end is nearest sent the shell a signal.

**Failed attempt.** Taking the last child if only the first reads `/dev/null` named the last job in `A & p=$!; B | cat & wait $p`, where the answer had been right.

**Cost.** A foreground pipeline or a command with redirected input is [still open](background-child-named-for-pipeline.md).

**Test.** `TestFixedIssues/background-child-named-as-awaited` in `test/reproducers`.
