# A test expected the entry of a write that had begun before the checkpoint

- **Found by:** continuous integration, in `TestReplayFromCheckpointsKeepsOrderWithoutEdges`.
- **Symptom:** the trace of `replay --from` had one line for the first write, and the test expected two. The order and the output were right.
- **Cause:** the test. `checkpoint` stops a script at the time of an event, and the number of polls decides which event that is. If it is the entry of a write, the replay runs only the exit.
  It prints the bytes, as docs/daemons.md says, and traces no entry that it has not run.
- **Evidence:** in 120 recordings, with intervals of 80 to 119 accesses, the last skipped access was a printed write in 2. The earlier check failed in exactly those, and the new one in none.
- **Fix:** the test takes each script's `skipped_count` from the summary, and expects only the exit of that access. It also requires every later write, where it had accepted whichever writes the first replay printed.
- **Cost:** none. The product is unchanged.
