# A command inside a gap stalled a replay from a checkpoint

- **Found by:** an independent test of recording and checkpoints.
- **How it showed:** under a wrapper script, the replay ended with "daemon/lost waits for the fork that starts it".
- **Cause:** lost descendants are listed under the first process, which had no checkpoint, so they were not skipped.
- **Fix:** any checkpoint of the script skips them. The summary names them as unrecorded.
- **Test:** `TestDescendantInsideAGapDoesNotPreventAReplay` in `test/daemons`.
