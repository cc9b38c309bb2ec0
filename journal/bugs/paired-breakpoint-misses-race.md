# A breakpoint with two conditions missed a concurrent pair

- **Found by:** an independent test of the core.
- **Cause:** the first condition took the only process in which the second had a hit, and was never given another.
- **Fix:** conditions are matched to processes with augmenting paths.
- **Test:** `TestPairedBreakpointTriesOtherProcessesForItsFirstCondition`.
