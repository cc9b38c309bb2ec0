# A deleted mapped file kept its space for minutes

- **Found by:** a review of what the agent holds of a script's files.
- **Cause:** the agent ran one garbage collection when it evicted the file. A lookup or an unsaved segment often still had it then, and the next collection could be two minutes away. A file without a copy on another mount than `/` or `/usr` was never checked for deletion.
- **Fix:** the collection is repeated every 3 s until the file is closed, and every 30 s after ten attempts. Files on other mounts are checked too, and evicted once no script has an unsaved mapping.
- **Option that lost:** reference counts. Blobs have five kinds of holder, and a count that is too low loses code.
- **Cost:** a collection every 30 s while a recorded daemon runs deleted code.
- **Test:** `TestDeletedFileIsClosedAfterItsLastUse`.
