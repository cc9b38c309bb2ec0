# A store that started with a copy of its peer never fetched a third of the windows

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Those kept one copy, and were gone with the next disk.
- **Cause:** It resumed the peer's cursors, which had passed the objects of which that peer is the spare.
- **Fix:** The state names the store that wrote it, and another store compares everything. A state of release 0.5.0 has no name, and is trusted until the store next saves it.
- **Cost:** None.
- **Test:** `TestStoreWithACopyOfAPeerFetchesItsOwnWindows`.
