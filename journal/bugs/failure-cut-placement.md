# The cut of a failure was too late, too early or wrongly described

| Symptom | Cause | Fix and test |
|---|---|---|
| With two failed scripts, `--from failure` on an export started after the cause of the second. With a worker it did not | The command sought only the first cause, and a worker up to six | Both use `origin.ListExplainedFailures`. `TestReplayOfSeveralFailuresStartsBeforeEachCause` |
| Under `sh -c`, the cut lay at the start of the failed child, however long that had run | The wrapper's `wait4` counted as a request that timed out | The calls of an awaited child count too. `TestCutFollowsOnlyAnAwaitedChild` |
| A timeout that thousands of calls followed did not move the cut | Only the last 4,096 events were read | The distance grows. `TestCutPrecedesATimeoutThatManyCallsFollow` |
| A script that halted at a gap before the cut was said to be verified | Only a checkpoint after a gap set `unverified` | The halt does too. `TestScriptWithAGapBeforeTheCutIsNotCalledVerified` |

Counting the calls of every descendant would be simpler, but a child that sends heartbeats would then hide its parent's timeout.
