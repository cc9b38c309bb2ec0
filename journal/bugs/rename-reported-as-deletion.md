# Open: `rename-reported-as-deletion`

**Found by** an independent test of `why`.

**Symptom.** `why` says that a renamed file or key was deleted.

**Cause.** Each `KindDelete` gets that verb.

**Fix.** None yet. A verb for renames passed the reproducer, but has not run against the other tests.

**Test.** `TestKnownIssues/rename-reported-as-deletion` in `test/reproducers` is expected to fail.
