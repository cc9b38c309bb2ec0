# A restart of the agent dropped the checkpoint after a gap

- **Found by:** an independent test of recording and checkpoints.
- **How it showed:** nothing after the gap could be replayed, and no reason was logged.
- **Cause:** only the agent's memory said that a checkpoint was due.
- **Fix:** the end of the ring's control page lists those processes. A restart with a higher `max_checkpoint_delay` therefore also takes a checkpoint that was refused.
- **Limits and cost:** the list holds 64 processes of a script.
- **Test:** `TestNextAgentTakesTheCheckpointAfterAGap` in `test/daemons`.
