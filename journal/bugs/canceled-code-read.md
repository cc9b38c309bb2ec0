# A canceled read of code failed every later one

- **Found by:** A breakpoint in a pool of spawned children.
- **Symptom:** `continue` answered "interrupted".
- **Cause:** A copy read ahead to a library and was closed meanwhile. The code file kept that error as the result for the library.
- **Fix:** Only a successful read is kept.
- **Test:** `TestCanceledReadOfCodeDoesNotFailLaterReads`.
- **Cost:** None known.
