# `why` blamed a lock that could not block the statement

- **Found by:** An independent test of `why`.
- **Symptom:** A slow `SELECT` "waited for" the `ACCESS SHARE` lock of a backup. Of two successive holders of a file lock, only the first was named.
- **Cause:** Locks of tables had no mode, and only the middle of a wait was examined.
- **Fix:** `MayWaitFor` compares the modes of table and row locks. The holder at the end of a failed wait for a file lock comes first.
- **Test:** `TestCompatibleLockIsNoBlocker` and `TestLastHolderOfAFileLockIsNamed`.
- **Cost:** None known.
