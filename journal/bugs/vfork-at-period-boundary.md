# A replay stalled if a period ended during a vfork

- **Found by:** An independent test of replay.
- **Symptom:** A long run that called `subprocess.run()` ended with "the replay stalled", without a gap.
- **Cause:** The engine released the parent of a `vfork` at the Exit of the child's exec. The kernel does so earlier, so a period could end after the parent's
  next access and before that Exit, which then waited for the parent.
- **Fix:** The child leaves its parent's memory once the Entry of its exec is verified, before the gates of the Exit.
- **Test:** `TestExitOfExecMayWaitForTheParentOfTheVfork`.
