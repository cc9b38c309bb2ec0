# A store started with the snapshot of another group's store

- **Found by:** Independent test of the operator's tools.
- **Symptom:** Removed runs returned.
- **Cause:** Only the manifest of `cluster backup` named a group.
- **Fix:** A store writes its name to its directory at each start.
- **Test:** `TestStoreRefusesTheSnapshotOfAnotherGroup`.
- **Cost:** None. Snapshots of earlier releases lack the name.
