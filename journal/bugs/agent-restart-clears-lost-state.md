# A restart of the agent made a lost run look complete

- **Found by:** Independent test of the stores.
- **Symptom:** After two restarts, runs whose code was lost had no gap.
- **Cause:** Links were counted for a whole start, and each new stream linked the loader and libc again.
- **Fix:** If any stream names more blobs than it has linked, the sets of hashes are compared.
- **Test:** `TestCodeThatNoStoreHasIsAGapUntilItReturns`.
- **Cost:** None.
