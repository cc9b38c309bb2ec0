# The agent was not ready right after `cluster up`

- **Found by:** an intermittent failure of `TestUpRestartsOnlyDeadNodes`, in 1 of 25 runs on busy cores.
- **How it showed:** `cluster up` returned, and the agent then reported that two ready stores "have not reached each other".
- **Cause:** each store is probed by its own loop. The statuses from before a restart agreed, so the agent was ready. A new status and an old one did not.
- **Fix:** before a status makes a group look divided, the agent probes the other stores again and publishes all results together.
  Probing a whole group in rounds was rejected, since one hung store would then delay the clock samples of the others.
- **Cost:** up to two more status requests after a store has lost its disk.
- **Test:** `TestStatusesFromBeforeARestartDoNotDivideAGroup`.
