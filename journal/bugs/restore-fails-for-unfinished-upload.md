# A backup that was taken during an upload never restored with status 0

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Each attempt reported "no backup has blob", as for a damaged backup.
- **Cause:** A link precedes its blobs, and the restore required all of them.
- **Fix:** It omits such a link. No segment refers to it, and a missing file of a backup is found when that is opened.
- **Cost:** None.
- **Test:** `TestBackupOfAnUnfinishedUploadIsRestored`.
