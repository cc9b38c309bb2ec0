# Open: `why-shows-next-line-for-a-stat`

**Found by** an independent test of the fixes.

**Symptom.** For a `stat` in Python, `why` shows the line of the next access.

**Cause.** Probably, `readStepStacks` reads the stack at the access of a step, which for an observation is the next one.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/why-shows-next-line-for-a-stat` in `test/reproducers` is expected to fail.
