# Open: `traceback-before-silent-exit-confirmed`

**Found by** an independent test of the fixes of `why`.

**Symptom.** `why` confirms a handled error if a Python script prints its traceback at module level, and then exits with 1 for another reason and without a message.

**Cause.** The output and the status equal those of an uncaught exception.

**Fix.** [The cases with other output](printed-traceback-confirmed-as-cause.md) are fixed. This one was not attempted.

**Test.** `TestKnownIssues/traceback-before-silent-exit-confirmed` in `test/reproducers` is expected to fail.
