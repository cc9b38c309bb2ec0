# An export held memory and unread bytes without saying so

- **Found by:** independent tests of the operator's tools and of the stores.
- **Symptom:** an export had a key that was passed to no system call, and `checkpointed_processes` was absent. With `-p` it had the unread rest of a file's block.
- **Cause:** `export` looked for a checkpoint only after a gap, and copied each blob whole. Recordings of 0.3.0 keep both kinds of data, although the agent no longer [takes such checkpoints](agent-restart-frees-live-ring-chunks.md) or [saves such bytes](export-subset-holds-unread-bytes.md).
- **Fix:** `export` finds both in the segments that it writes, and names their processes. With `-p` it replaces a block by one with only the extents that the selected scripts refer to.
- **Test:** `TestUnreadBytesAndStrayCheckpointsAreOmittedOrNamed`.
- **Cost:** an export reads its streams once more.
