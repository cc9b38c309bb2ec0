# `replay --from failure` claimed more than it had compared

- **Found by:** Replaying scripts with and without checkpoints, and while a group was down.
- **Symptom:** After a checkpoint that followed the halt of a child, all earlier calls were said to be compared. A selection that did not run near the failure was `reproduced` with 0 accesses. A failure in an absent group gave "no script has failed".
- **Cause:** Only the checkpoints of an agent counted as following a gap, and neither an empty replay nor an unknown outcome had a case.
- **Fix:** The first sets `skips_gap`, the second exits with 2, and the third names the gap.
- **Test:** `TestCheckpointAfterTheGapOfAChildIsReported`, `TestReplayFromFailureOfNoScriptIsNotReproduced` and `TestMissingFailureNamesTheGapThatMayHideIt`.
