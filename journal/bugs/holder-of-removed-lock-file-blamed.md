# Open: `holder-of-removed-lock-file-blamed`

**Found by** an independent test of `why`.

**Symptom.** `why` blames the holder of a lock on a removed file for a wait on the new file of that name.

**Cause.** Locks are matched by path, and not by inode.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/holder-of-removed-lock-file-blamed` in `test/reproducers` is expected to fail.
