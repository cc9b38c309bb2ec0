# `--source` accepted an edit of what a script read from a step

- **Found by:** An independent test of replay.
- **Symptom:** `$(sudo helper)` with a helper that prints another value was `reproduced`.
- **Cause:** Descriptors 1 and 2 of every step counted as output, which an edit may change.
- **Fix:** They do only if they lead to the script's own output.
- **Cost:** None.
- **Test:** `TestEditOfWhatAScriptReadsFromAStepDiverges`.
