# The wrong clock of an uninvolved host moved the debugger's stops

- **Found by:** an independent test of the fix of `debugger-overruns-with-slow-uplink`, with a delay of 200 ms in one direction.
- **Symptom:** with a slow uplink on one host, a stop of `debug` showed an effect before its cause if the wall clock of a third host was wrong by less than the error bound.
- **Cause:** `computeClockShifts` followed the most precise host that fitted, even if no other host agreed with it, or its scripts had already ended.
- **Fix:** `rankBases` prefers the largest group of aligned hosts, and then the group that ran longest at the same time. [A tie can still go to the wrong clock](debugger-follows-concurrent-skewed-host.md).
- **Cost:** the time to rank the hosts grows with the square of their number.
- **Test:** `TestClockShiftsAlignHostsWithCorrectWallClocks` and `TestFixedIssues/debugger-follows-skewed-third-host`.
