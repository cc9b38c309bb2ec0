# Open: `why-blames-insert-of-another-key`

**Found by** an independent test of the fixes.

**Symptom.** `why` can name another script's `INSERT` of another key as the unconfirmed cause of a duplicate key, if their other columns are equal.

**Cause.** `findRejectingWrite` matches any shared values, although the error names a value that the other `INSERT` lacks.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/why-blames-insert-of-another-key` in `test/reproducers` is expected to fail.
