# A checkpoint changed the exit status of `replay --from failure`

- **Found by:** An independent test of the fixes of the replay.
- **Symptom:** For a failed child with a gap the status was 3, and 0 once a later checkpoint existed.
- **Cause:** A child that ended before the checkpoint did not count as the possible failure.
- **Fix:** That holds only for `--from TIME`.
- **Cost:** None.
- **Test:** `TestCheckpointsDoNotHideAFailedChildThatDidNotRun`.
