# A replay exited with 0 although a script had halted, or a child had differed or was the failure

- **Found by:** An independent test of replay. The children were found by a review of the promises.
- **Symptom:** With `--until`, a script that halted at a gap left the status `reproduced`. A child that differed after a gap, or whose own failure was only copied from the recording, gave `partial` with the exit status 0.
- **Cause:** Three places decided the status: the session, the cut and the coordinator of the workers. Only the cut tested for lost events, and none looked at an answered child.
- **Fix:** `decideStatus` is the one place. Lost events, a child that differed, and a failed child of a failed script come before a stop. Which child made a script fail is not recorded, so any failed one counts.
- **Cost:** A gap has no time. So `--until` also exits with 3 if a script's last recorded access precedes the stop, and its gap began later.
- **Test:** `TestUntilDoesNotHideAScriptThatHalted`, `TestFailedChildThatDidNotRunIsNoReproduction`, and the case `divergence` of `TestRecordingAnswersForChildAtGap`.
