# A start stayed with a failure, but the run that overlapped it expired

**Found by** an independent test of the latest fixes.

**Symptom.** One start of a failed job had a repeated script beside a unique one. It stayed, and the run that had raced with the repeated script expired.

**Cause.** Two rules decided what a step is. Expiry went by starts, and the summary, from which neighbors are found, by scripts.

**Fix.** Both now divide a run into starts with one function, and find repetitions with another. The invariant is that each start which stays with a failure or mark keeps neighbors for all of its lifetime, within one retention period of that failure.
Three more cases broke it: a start that begins within an hour of a mark and outlasts that hour, a failed script inside two overlapping starts, and dated steps that begin more than a retention period apart, although the first ended within it. A pin keeps no neighbors, as before.

**Cost.** Summary version 3 has one more field.

**Tests.** `TestRepeatedScriptInAStepKeepsItsNeighbor`. `TestEveryStartThatStaysWithAFailureKeepsNeighbors` checks the invariant on random jobs: 13 of 300 broke it before, and none of 1,500 after.
