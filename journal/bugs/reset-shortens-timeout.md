# A timeout that was restarted could pass one slice early

**Symptom.** `TestFlushOutlastsItsTimeoutOnlyWhileItMakesProgress` failed 59 of 300 runs: its 10 s timeout passed after 9.75 s.

**Cause.** A `stall.Timer` counts 40 slices. If one ended while `Reset` ran, its callback was counted against the new timeout.

**Fix.** A callback that runs before the first slice of the last `Reset` has ended does nothing. The unchanged test then passed 3,000 runs.

**Test.** `TestResetAtTheEndOfASliceKeepsTheWholeTimeout`.
