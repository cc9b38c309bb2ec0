# A small step of a wall clock moved the debugger's stops before it

- **Found by:** an independent test of the fix of `debugger-overruns-with-slow-uplink`, with a delay of 200 ms in one direction.
- **Symptom:** with a slow uplink on one host, a stop of `debug` showed an effect before its cause if that host's wall clock was later stepped by less than the error bound.
- **Cause:** `computeClockShifts` applied one sample, from after the step, to the whole run.
- **Fix:** each period between steps of either wall clock has its own shift. A decrease is applied gradually, so that a host's times keep their order. A period whose difference the error bounds do not explain keeps the previous shift.
- **Rejected:** using only the samples before the first step. That is wrong for the rest of the run if the step corrects the clock.
- **Cost:** while a wall clock is wrong by less than the error bound, stops follow it. A step takes effect with the next sample, about a second later at most.
- **Test:** `TestClockShiftsAlignHostsWithCorrectWallClocks` and `TestFixedIssues/debugger-follows-later-clock-step`.
