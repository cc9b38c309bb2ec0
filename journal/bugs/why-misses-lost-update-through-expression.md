# Open: `why-misses-lost-update-through-expression`

**Found by** an independent test of the fixes.

**Symptom.** `why` calls a lost update `check_then_act` if the stale value is written through an expression that names the column, such as `jsonb_set(v, ...)`. This is a regression.

**Cause.** Since `28f4b381`, `readsColumn` takes each mention of the column for an atomic update.

**Fix.** Not attempted. The change stays, since the false statements that it removed were worse.

**Test.** `TestKnownIssues/why-misses-lost-update-through-expression` in `test/reproducers` is expected to fail.
