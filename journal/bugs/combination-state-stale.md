# `ls` showed a combination as it was at its seal

**Found by** independent test under faults.

**How it showed.** A combination stayed `running` after its script had failed, and `ls --failed` omitted it.

**Cause.** Its row came from the summary that the seal had saved under its name.

**Fix.** The row is derived from the present rows of its runs. It is pinned only if all of them are.

**Cost.** A filtered `ls` also lists the runs of all combinations.

**Test.** `TestCombinationFollowsThePresentStateOfItsRuns` and `TestCombinationWithAnUnpinnedRunIsNotListedAsPinned` in `internal/recording/retention`.
