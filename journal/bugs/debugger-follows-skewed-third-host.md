# Open: `debugger-follows-skewed-third-host`

- **Found by:** an independent test of the fix of `debugger-overruns-with-slow-uplink`, with a delay of 200 ms in one direction.
- **Symptom:** With a slow uplink on one host, a stop of `debug` can show an effect before its cause if the wall clock of a third host is wrong by less than the error bound. Stops were right there while they followed the wall clocks.
- **Cause, from reading:** `computeClockShifts` follows the first base that fits, even if the stores prove that it differs from the reader's host.
- **Fix:** None was attempted. Lead: Prefer the wall clock that most hosts agree with. Going back to the wall clocks would restore three bugs that need only one wrong clock.
- **Test:** `TestKnownIssues/debugger-follows-skewed-third-host` is expected to fail.
