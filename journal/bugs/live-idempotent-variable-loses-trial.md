# A query with a harmless user variable got no trial in a live replay

- **Found by:** an independent test of the fix for [variables](live-snapshot-query-runs-twice.md).
- **Symptom:** with concurrent writers, `SELECT @x := v, @x * 2` and row numbers from `(SELECT @r := -1)` diverged in 12 of 12 recordings.
- **Cause:** a read counted as one of the previous value even after the assignment, and an initial value could have no sign, bare alias or `FROM`.
- **Fix:** a read in a later item of the outer select list does not count, and those forms initialize a variable. A literal in a branch of `IF` no longer does.
- **Test:** `TestTrialConstraintsComeFromTheGrammar`.
