# `EEXIST` through a link, bind mount or chroot had no order

- **Found by:** Independent test of the connectors.
- **Symptom:** The refusal replayed before the creation of the lock file.
- **Cause:** A failed call records only the path that it was given.
- **Fix:** The refusal, and the next creation that succeeds, are guessed to follow the last change of that file name in any directory.
- **Test:** `TestLockFileFollowsItsHolderUnderAnotherPath`.
- **Cost:** Guesses between unrelated files of one name. `mkdir -p b/logs` looks like a refused lock, so it follows the creation of `a/logs` and halts if that lies beyond a gap. Four scripts that loop over their own `logs` got 2,435 edges.
