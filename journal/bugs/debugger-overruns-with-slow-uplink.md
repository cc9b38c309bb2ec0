# `continue` ran another host past the breakpoint when a host's uplink was slow

- **Found by:** an independent test of the change that ordered stops by the common clock, which caused it.
- **Symptom:** all wall clocks were correct, and the second host reached the stores with a one-way delay of 30 or 200 ms. The writer stood before its request to an unrecorded server, while another script had already read the effect from a file.
- **Cause:** the player ignored the error bound of the common clock, whose estimate is wrong by half of a path's asymmetry.
- **Fix:** `computeClockShifts` shifts each host's common clock by a constant, so that it agrees with the wall clock of a more precisely measured host, if the error bounds explain the difference. [A step starts a new constant](debugger-follows-later-clock-step.md). Skews within the bounds [can still move a stop](debugger-follows-concurrent-skewed-host.md).
- **Cost:** a skew within the error bounds cannot be told from an asymmetry, so the wall clocks decide there. A constant does not correct an asymmetry that changes during the run.
- **Test:** `TestStopsDoNotDependOnWallClocks/slow_uplink` and `slow_downlink`, and `test/reproducers/testdata/debugger/debugger-overruns-with-slow-uplink`.
