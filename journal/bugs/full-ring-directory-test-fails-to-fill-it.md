# A test of refused steps did not fill the ring directory

- **Found by:** CI, in one of five runs.
- **Symptom:** `TestStepOnAFullRingDirectoryLeavesAGap` saw a recorded step. Its `mount -o remount,nr_inodes=9` had exited with 32, so the directory had room.
- **Cause:** The kernel refuses a limit below the inodes in use. The agent had probably created a file between the count and the remount, whose failure the test ignored.
- **Fix:** The test repeats both until the remount succeeds. Its assertion is unchanged.
- **Cost:** None.
- **Test:** The test itself.
