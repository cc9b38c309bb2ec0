# Open: `ignored-child-blamed-for-exception`

**Found by** an independent test of `why`.

**Symptom.** `why` can blame a child whose exit status Python ignored for a later, unrelated exception.

**Cause.** `findFailedChild` takes the last failed child, although the parent has its own traceback.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/ignored-child-blamed-for-exception` in `test/reproducers` is expected to fail.
