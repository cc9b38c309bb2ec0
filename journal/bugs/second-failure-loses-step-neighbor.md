# The steps of a name's later failures kept no neighbors

**Found by** an independent test of the latest fixes.

**Symptom.** If a reused name failed again more than a retention period after its first failure, a run that raced with an earlier step of the second job expired.

**Cause.** The fix that bounded the steps which keep neighbors measured that bound from the first failure only.

**Fix.** Each failure and mark has a window before it and one after it. The windows of adjacent failures do not overlap, and each prefers the runs closest to its failure.

**Cost.** Each window keeps up to 64 runs. Time was not measured.

**Test.** `TestStepsOfALaterFailureKeepTheirNeighbors`.
