# `rename-reported-as-deletion`

**Found by** an independent test of `why`.

**Symptom.** `why` says that a renamed file or key was deleted.

**Cause.** Each `KindDelete` gets that verb.

**Fix.** The verb is "renamed" for the old name of a `rename`, `RENAME` or `RENAMENX`.

**Test.** `TestFixedIssues/rename-reported-as-deletion` in `test/reproducers`.
