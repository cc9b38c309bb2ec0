# The debugger and `--no-inferred` misplaced the output of a step

- **Found by:** An independent test of the fixes of the replay.
- **Symptom:** The debugger showed a line that never existed, and what a step had written to a pipe. `--no-inferred` reordered a background step and called the output exact.
- **Cause:** Only `replay` used the routes of steps, and it sorted their output only together with inferred edges.
- **Fix:** The player uses the same routes. Joined output is sorted in every replay that is not live. Tagged output can still gain an empty line if a step completes the last line of its script.
- **Cost:** None.
- **Test:** `TestDebuggerShowsTheOutputOfAStepAsThatOfItsScript`, `TestOutputOfABackgroundStepKeepsItsOrder`.
