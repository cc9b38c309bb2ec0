# Two changes of a shared descriptor table had no gap

- **Found by:** an independent test of commit cb880048.
- **Symptom:** a child of `clone(CLONE_FILES)` closes a copy of the standard output with `close_range` and opens `/dev/null` in its place. The parent's replay prints what went there, with no gap. If the child opens `/dev/stdout`, the replay omits what the parent writes to that descriptor. Release 0.3.0 has both.
- **Cause:** `check_shared_streams` counts a `close_range` only if it starts below descriptor 3, and no `open`.
- **Fix:** every `close_range` without flags counts, and so does an `open` that returns a standard stream.
- **Cost:** a `close_range` of other descriptors in a shared table is a gap too.
- **Tests:** `TestFixedIssues/shared-stream-change-has-no-gap` and `TestChangeOfAStreamInASharedDescriptorTableIsAGap`.
