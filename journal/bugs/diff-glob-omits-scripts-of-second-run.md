# `diff -p GLOB` ignored a script that only the second run had

An independent test of the tools found it: `diff A B` reported no difference, and `diff B A` did.

**Cause.** The names came from the selection in the first run. **Fix.** Both selections count.

**Test.** `TestDiffSelectsScriptsInBothRuns` in `test/why`.
