# A checkpoint during an outage dropped a process

- **Found by:** an independent test of checkpoints.
- **How it showed:** `--from` omitted saved output of a daemon, and reported an `overflow` that had not happened.
- **Cause:** while its agent was paused, the process seemed to have lost its tail, and the checkpoint omitted it. Any later gap made that look right.
- **Fix:** such a checkpoint is used only if the process has no event between it and its gap. That gap is then the one reported.
- **Test:** `TestCheckpointWithoutAProcessThatWentOnIsNotUsed` in `replay`.
