# `why` blamed an `INSERT` of another key for a duplicate key

**Found by** an independent test of the fixes.

**Symptom.** `why` named another script's `INSERT` of another key as the unconfirmed cause of a duplicate key, if their other columns were equal.

**Cause.** An `INSERT` without column names has no footprint, so any shared value made it a candidate, although the error quotes a value that it lacks.

**Fix.** The position of the quoted value in the rejected `INSERT` gives its column. The other `INSERT` is ruled out if each of its rows has a different literal there.

**Limit.** It stays an unconfirmed candidate if it has bound parameters or expressions, or if the two values can be spellings of one, as with dates. So it does if it shares a part of a composite key.

**Test.** `TestInsertOfAnotherKeyExplainsNoDuplicate` in `internal/debug/explain`.
