# A job with two scripts of one name lost the other side of its race

**Found by** independent test of the administrator's commands.

**How it showed.** A job ran `push` twice side by side, and failed in a later step. The run that had overlapped `push` expired.

**Cause.** Two scripts of one name made the run count as a reused name, of which only the failed script keeps neighbors.

**Fix.** The whole lifetime keeps neighbors too, unless each script was also started at another time. Summary version 3 says which.

**Cost.** A failed name with an older summary, or with changing arguments, may keep one more set of neighbors.

**Test.** `TestJobThatRunsOneScriptTwiceKeepsTheNeighborsOfAllItsSteps`.
