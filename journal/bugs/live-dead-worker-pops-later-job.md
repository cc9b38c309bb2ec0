# A live replay let a killed worker pop a later job

- **Found by:** an independent test of a fix of live replay.
- **Symptom:** the scratch list lost a job that was pushed after the worker's death, and the status was `undecided`.
- **Cause:** an unanswered blocking pop counted as on time until the end of the run.
- **Fix:** the pop of a process that was killed while it waited is on time only until that kill.
- **First attempt:** every close ended the wait. A test of that fix got `reproduced` with a false state after a timeout whose close never reached the server. The same remains possible if a host is cut off as its worker is killed.
- **Test:** `TestOnlyAKillEndsTheWaitOfAnUnansweredPop`.
