# By default, a daemon of over 7 MiB got no checkpoint after an overflow

- **Found by:** a review of the documented limits.
- **How it showed:** its events after the gap were saved and could be read, but not replayed.
- **Cause:** its fork would have paused it for longer than the promised 1 ms.
- **Fix:** the agent [reads its memory while it is idle](../checkpoints.md#without-a-fork). One that is never idle still has none: `busy-daemon-lacks-checkpoint`.
- **Test:** `TestLargeDaemonGetsACheckpointByDefault`.
