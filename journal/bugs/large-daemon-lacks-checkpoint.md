# Open: by default, a daemon of over 7 MiB gets no checkpoint after an overflow

- **Found by:** a review of the documented limits.
- **How it showed:** its events after the gap are saved and can be read, but not replayed. The gap is marked, and the agent logs the reason.
- **Cause:** its fork would pause it for longer than the promised 1 ms.
- **Why it is open:** a higher default breaks that promise. A copy without a fork would need the agent's access to the script's memory and registers, and was not attempted; see [the design](../checkpoints.md#after-a-gap). Raising `max_checkpoint_delay` and restarting the agent now takes the checkpoint late.
- **Test:** `TestLargeDaemonGetsACheckpointByDefault` in `test/daemons` is expected to fail.
