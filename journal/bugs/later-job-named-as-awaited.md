# `why` named a later child as the one that `wait $job` waited for

**Found by** an independent test of [an earlier fix](background-child-named-as-awaited.md).

**Symptom.** A shell started a job and then a process substitution, and was killed in `wait $job`. `why` said that it waited for the process substitution.

**Cause.** `findForegroundChild` took any last child with the script's standard input for a foreground command.

**Fix.** That child replaces the one whose end is nearest only if the latter sent the shell a signal during the wait, as a watchdog does.

**Cost.** A background job that sent no signal [can still be named](background-child-named-for-pipeline.md).

**Test.** `TestLastChildIsAwaitedOnlyInPlaceOfAWatchdog` in `internal/debug/explain`.
