# The restore of a damaged quarantine reported success

- **Found by:** Independent test of the operator's tools.
- **Symptom:** The run had no gap, and did not replay.
- **Cause:** The store only logged the damage, and kept the first part of the blob, which counted as present.
- **Fix:** The command fails after restoring what is intact. The partial blob is deleted, so that the run gets a gap.
- **Test:** `TestRestoreReportsADamagedQuarantine`.
- **Cost:** None.
