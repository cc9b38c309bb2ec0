# A job with two scripts of one name lost the other side of its race

**Found by** independent test of the administrator's commands.

**How it showed.** A job ran `push` twice side by side, and failed in a later step. The run that had overlapped `push` expired.

**Cause.** Two scripts of one name made the run count as a reused name, of which only the failed script keeps neighbors.

**Fix.** The span of the scripts that were not started again keeps neighbors too. Summary version 3 has it. It counts up to one retention period from each failure, since a script with changing arguments or a dated name would otherwise keep all starts of its neighbors. The first fix used the whole lifetime, which shrinks as repetitions expire, so `ls` showed runs as kept that were not.

**Cost.** A failed name may keep one more set of neighbors. For one with an older summary, `ls` and the stores read the manifest.

**Test.** `TestJobThatRunsOneScriptTwiceKeepsTheNeighborsOfAllItsSteps`.
