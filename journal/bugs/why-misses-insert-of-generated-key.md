# `why` ruled out the `INSERT` that had taken a generated key

**Found by** an independent test of the fixes.

**Symptom.** One script inserted `(1, 'db', 4)`. Another inserted `(default, 'web', 1)`, and failed with a duplicate id. `why` named no writer. It also lost writers of a default, a boolean or a time in another zone.

**Cause.** The fix of [the opposite error](why-blames-insert-of-another-key.md) took any literal with the key's value for the key's column, and spellings of equal length for different values.

**Fix.** Generated and omitted columns can hold the key too. All values of a composite key must differ, and booleans, dates and times never do.

**Cost.** An `INSERT` that shares only a part of a composite key is a candidate again. Without the schema it looks like one that shares a default, so the test case "part of a key" now expects that.

**Test.** `TestInsertOfAnotherKeyExplainsNoDuplicate` in `internal/debug/explain`, and `TestFixedIssues/why-misses-insert-of-generated-key`.
