# Open: `background-child-named-for-pipeline`

**Found by** a test of the fix of [the case of a plain command](background-child-named-as-awaited.md).

**Symptom.** If a shell is killed while it waits for a pipeline or a command with redirected input, `why` can say that it waited for its background job. That holds for any command if the job did not send the signal.

**Cause.** For `wait4(-1)`, `FindSourceProcess` takes the child whose end is nearest. Bash gives such children the same descriptors in the foreground and in the background.

**Failed attempt.** Taking the last child named the last job in `A & p=$!; B | cat & wait $p`, where the answer had been right. A background job also ignores `SIGINT`, but `rt_sigaction` records only the previous action.

**Test.** `TestKnownIssues/background-child-named-for-pipeline` in `test/reproducers` is expected to fail.
