# A line was printed after the line that it had caused

- **Found by:** `TestReplayKeepsTheOrderThatScriptsWitness` under load, with `--run-ahead`.
- **Cause:** A write's entry opens gates, but the write took its turn in the merged output at its exit. Another script could enter and finish a write in between. Computing gates on demand lengthened that interval.
- **Fix:** A write takes its turn at its entry, and later writes of other scripts wait for its content. A worker reports the entry too.
- **Second fix:** That broke two other cases. The edge into an input holds the exit of the next access, which may be a write. A write with a gate at its exit therefore takes its turn there.
- **Third fix:** A third script that followed the entry of such a write was still printed first. Later writes now wait for its content, and the clock of its host separates its causes from its effects. With `--workers` that order remains open, since a worker reports a postponed write like a failed one.
- **Fourth fix:** With `--workers --run-ahead`, a postponement waited behind the entries of later writes, and so came too late. Applying the third fix to workers too was tried, and failed `TestOutputFollowsTheGateAtTheExitOfItsWrite`: the clock overrode the gate. The coordinator would need the awaited access.
- **Tests:** `TestOutputPrecedesWhatFollowsTheEntryOfItsWrite`, `TestOutputFollowsTheGateAtTheExitOfItsWrite`, `TestPostponedWritePrecedesWhatFollowsItsEntry`, `TestPostponedWriteFollowsItsGateAlthoughLaterWritesAreReported`.
