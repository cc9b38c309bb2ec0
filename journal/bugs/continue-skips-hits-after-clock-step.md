# `continue` skipped the hits before a step of the wall clock

- **Found by:** an independent test of the core.
- **Cause:** hits were ordered by wall time, also within a process, so a later access became the target.
- **Fix:** within a process, the access number decides.
- **Test:** `TestBreakpointStopsAtEveryHitWhateverTheWallClock`.
