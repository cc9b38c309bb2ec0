# The search for a preemption timed out in a loop with its counter in memory

- **Found by:** CI, where `TestPreemptionIsFoundByItsRegisters/counter_in_memory-static` failed once. With eight replays on four busy cores, 3 of 10 runs failed.
- **How it showed:** the replay halted at a gap, with a smaller count in its next write, or because "the process made no call for 22s". It printed no wrong value.
- **Cause:** the breakpoint compared all 16 registers before the changed words. They all matched in each of 300 million passes, which took longer than the rounds of the search allow.
  The test mostly passed because of a second bug: the timer of a round was ignored in the stub and in the shim, where a tight loop spends nearly all its time, so rounds ran far over their timeouts.
- **Wrong guess:** the [change to the sampled words](counting-threads-halt-replay.md). The recorded positions were right.
- **Fix:** registers and words are compared alternately. The shim removes the comparison of a word that cannot be loaded at its first fault, and an expired timer makes the next pass match.
- **Cost:** none measured. Under similar load the test's cases went from 25 to 80 s to about 5 s, and none of 60 failed.
- **Tests:** `TestBreakpointComparesFirstWordBeforeMostRegisters`, `TestPreemptionIsFoundDespiteUnmappedWord`, `TestFailedPreemptionSearchOfTightLoopEnds`.
