# A step of the wall clock hid a write from `why`

- **Found by:** Independent test of the core.
- **Symptom:** NTP corrected a clock by 300 s while a script ran. Its later write was indexed 300 s in the future, and its run expired.
- **Cause:** The offset at the script's start was added to all its times, which already followed the step.
- **Fix:** Each step has a correction of its own.
- **Test:** `TestUseAfterAStepOfTheWallClockHasItsTrueTime`.
