# A truncated copy of a backup gave no warning

- **Found by:** Independent test of the operator's tools.
- **Symptom:** A tar file ended before both `backup.json` and `backup.started`, and 4 of 10 runs were missing in silence.
- **Cause:** Only those two files showed that the directory was a backup.
- **Fix:** Each directory of objects has the marker too.
- **Test:** `TestStoreWarnsOfABackupWithoutTheFilesInItsRoot`.
- **Cost:** 16 empty files.
