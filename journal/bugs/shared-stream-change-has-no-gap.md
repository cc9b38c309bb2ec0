# Open: `shared-stream-change-has-no-gap`

- **Found by:** an independent test of commit cb880048.
- **Symptom:** a child of `clone(CLONE_FILES)` closes a copy of the standard output with `close_range` and opens `/dev/null` in its place. The parent's replay prints what went there, with no gap. If the child opens `/dev/stdout`, the replay omits what the parent writes to that descriptor. Release 0.3.0 has both.
- **Cause:** `check_shared_streams` counts a `close_range` only if it starts below descriptor 3, and no `open`.
- **Why it is open:** [the fix of the other calls](process-shares-descriptor-table.md) missed these, and no second one was tried.
- **Test:** `TestKnownIssues/shared-stream-change-has-no-gap` is expected to fail.
