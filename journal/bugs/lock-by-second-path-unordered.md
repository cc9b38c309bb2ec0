# `EEXIST` through a link, bind mount or chroot had no order

- **Found by:** Independent test of the connectors.
- **Symptom:** The refusal replayed before the creation of the lock file.
- **Cause:** A failed call records only the path that it was given.
- **Fix:** The refusal, and the next creation that succeeds, are guessed to follow the last change of that file name in any directory.
- **Test:** `TestLockFileFollowsItsHolderUnderAnotherPath`.
- **Cost:** Guesses between unrelated files of one name. Most of those of `mkdir -p` [were removed later](mkdir-of-same-name-stops-other-script.md).
