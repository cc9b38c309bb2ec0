# A combination could not be unpinned after one run was removed

**Found by** independent test of the operator's tools.

**How it showed.** After `rm --force` of one run, `unpin COMBINATION` failed and the others stayed pinned. It also missed the runs that a later `seal` of that name had left out.

**Cause.** `unpin` resolved the name as a reader does: the latest list of runs, all of which must exist.

**Fix.** It takes all runs that the name has had.

**Test.** `TestUnpinOfACombinationThatHasLostARun` and `TestUnpinOfACombinationThatWasSealedAgainWithOtherRuns`.
