# Open: a spinning thread holds up the other threads

- **Found by:** a review of the documented limits.
- **How it showed:** a thread woke from a sleep of 1 ms only after another had spun for 159 to 171 ms of CPU time, in ten runs.
- **Cause:** threads take turns, and one that makes no call or step is preempted only after 100 ms.
- **No fix was built:** each such preemption is a gap that replay must search for, so a shorter limit would put those into many recordings that are exact now. `REPRISE_THREADS=parallel` avoids the wait.
- **Test:** `TestSpinningThreadDoesNotDelayOthers`, expected to fail.
