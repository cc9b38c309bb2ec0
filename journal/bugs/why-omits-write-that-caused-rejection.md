# Open: `why-omits-write-that-caused-rejection`

**Found by** an independent test of the fixes.

**Symptom.** `why` names only the error if another script dropped the column in a `DO` block, or caused a duplicate in a partial unique index. This is a regression.

**Cause.** Since `28f4b381`, `rateDefinition` excludes statements with unknown effects, and `rateUpdatedValues` the columns that the error does not name.

**Fix.** Not attempted. The change stays, since the false statements that it removed were worse.

**Test.** `TestKnownIssues/why-omits-write-that-caused-rejection` in `test/reproducers` is expected to fail.
