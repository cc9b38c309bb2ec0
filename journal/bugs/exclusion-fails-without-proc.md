# An excluded script was recorded in a chroot without `/proc`

- **Found by:** an independent test of the client.
- **Cause:** the shim took the paths of a file and of its own program from `/proc`. An empty path counted as not excluded, and an unknown program as no interpreter.
- **Fix:** without `/proc` the shim resolves the path itself, and any program may be an interpreter.
- **Cost:** there, a program such as `tar` that reads an excluded script is unrecorded from then on, with a gap.
- **Test:** `TestExclusionHoldsWithoutProc`.
