# A combination of n runs saved n² names

**Found by** independent test at scale.

**How it showed.** Combining 3,000 runs added 500 MiB to each store, and `ls --failed` then needed 1 GiB.

**Cause.** The summary, with the names of all runs, was saved in each run.

**Fix.** Beyond 16 runs, only the first has the whole summary. The others name it and the failed runs, which is what older stores need. The index finds the rest by the recording ID.

**Cost.** Summaries have version 2. `rm` of an earlier release does not release the runs of such a combination.

**Test.** `TestLargeCombinationTakesLinearSpaceAndKeepsItsRuns` in `internal/recording/retention`.
