# `tail -f` filled the stores

- **Found by:** independent test of the stores.
- **Symptom:** 4 MB of reads stored 536 MB on each store, whatever `script_quota` was.
- **Cause:** each read at the end of a growing file saved the longer last block as a new blob.
- **Fix:** a block has only bytes that were read, each once, so the reads that `script_quota` counts bound the blocks.
- **Test:** `TestGrowingFileIsSavedOnce`.
