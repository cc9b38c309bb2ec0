# A restore into one group lost the name of a combination

- **Found by:** An independent test of the operator's tools.
- **Symptom:** If the name sorted before its runs and the restore took over two passes of maintenance, the stores removed it, and its tombstone made a second restore skip it.
- **Cause:** With one group, the stores took any combination with an absent run for garbage. With several, they asked whether that run had been removed.
- **Fix:** They ask that with any number of groups.
- **Cost:** None.
- **Test:** `TestStoresKeepWhatARestoreHasSavedBeforeTheStreams`.
