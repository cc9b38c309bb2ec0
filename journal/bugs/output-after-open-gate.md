# A line was printed after the line that it had caused

- **Found by:** `TestReplayKeepsTheOrderThatScriptsWitness` under load, with `--run-ahead`.
- **Symptom:** A script that had read the redirected output of another was printed first.
- **Cause:** The entry of a write opens gates, but the write took its turn in the merged output at its exit. Another script could enter and finish a write in between.
- **Fix:** A write takes its turn at its entry, and later writes of other scripts wait for its content. A worker reports the entry too. This relies on edges to checks holding the entry of the next access.
- **Rejected:** Postponing a write whose exit has a gate, while edges to checks ended there. That needed the clocks to separate its causes from its effects.
- **Test:** `TestOutputPrecedesWhatFollowsTheEntryOfItsWrite`, locally and on workers.
- **Cost:** One more lock for each write to a standard stream, and one more record from a worker.
