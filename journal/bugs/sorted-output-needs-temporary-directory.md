# A replay failed without a temporary directory

- **Found by:** an independent test of the fix for [order without an edge](order-without-an-edge-lost.md), which caused it.
- **Symptom:** if over 64 MiB of output waited for another script and `TMPDIR` was unusable, the replay printed nothing and exited with 4.
- **Cause:** an error of the temporary file ended the replay.
- **Fix:** output that cannot be written to the file stays in memory.
- **Cost:** in that case the memory has no bound other than the size of the waiting output.
- **Test:** `TestSorterUsesMemoryWithoutTemporaryDirectory`.
