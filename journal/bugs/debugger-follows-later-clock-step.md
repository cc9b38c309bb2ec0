# Open: `debugger-follows-later-clock-step`

- **Found by:** an independent test of the fix of `debugger-overruns-with-slow-uplink`, with a delay of 200 ms in one direction.
- **Symptom:** With a slow uplink on one host, a stop of `debug` can show an effect before its cause if that host's wall clock is later stepped by less than the error bound. Stops were right there while they followed the wall clocks.
- **Cause, from reading:** `computeClockShifts` applies one sample, from after the step, to the whole run.
- **Fix:** None was attempted. Lead: Use only samples from before the first step. Going back to the wall clocks would restore three bugs that need only one wrong clock.
- **Test:** `TestKnownIssues/debugger-follows-later-clock-step` is expected to fail.
