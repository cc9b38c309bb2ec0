# `why` blamed the holder of a lock on a removed file

**Found by** an independent test of `why`.

**Symptom.** `why` blames the holder of a lock on a removed file for a wait on the new file of that name.

**Cause.** Locks were matched by path, and not by inode.

**Fix.** A lock on another inode blocks neither a wait nor a non-blocking attempt.

**Cost.** If a file system changes the inode number of an open file, `why` finds no holder.

**Test.** `TestFixedIssues/holder-of-removed-lock-file-blamed` in `test/reproducers`, and `TestLockOnARemovedFileIsNoBlocker` in `internal/debug/explain`.
