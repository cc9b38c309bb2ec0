# `why` blamed `rmdir` for a missing file

- **Found by:** An independent test of `why`, with failures aimed at its rules.
- **Symptom:** A read of a file that never existed was a confirmed race with the removal of its directory.
- **Cause:** Any removal of a parent counted, although `rmdir` proves that the directory was empty.
- **Fix:** `rmdir` and `mkdir` explain only a call that creates the path. Scripts that did not overlap have no race.
- **Test:** `TestRemovalOfAnEmptyDirectoryExplainsOnlyACreation`.
- **Cost:** None known.
