# The budget of a selection lost the cause of a large failure

- **Found by:** Independent test of the changes to retention.
- **Symptom:** In stores that were a third full, the writer behind a failure of 126 MB expired. Release 0.5.0 kept it.
- **Cause:** The new budget for the files of a selection was a quarter of what `disk_quota` had left.
- **Fix:** Those files ignore the quota, and may take all but 128 MiB of the disk.
- **Cost:** Saves can be refused while a selection holds most of a disk.
- **Test:** `TestSelectionMayUseMostOfTheFreeSpace`.
