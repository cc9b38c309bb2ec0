# A password after a column with the alias `case` is not masked

- **Found by:** an independent test of the [masking of subqueries](secret-of-subquery-is-not-masked.md).
- **How it showed:** `SELECT id case, d->>'password' FROM users` returns a password that is not learned.
- **Cause:** `readNodes` takes the alias for the start of a `CASE` expression, which then includes the later columns.
- **Fix:** open, not attempted. `AS case` avoids it.
- **Test:** `TestAliasNamedCaseKeepsLaterColumns` in `analysis/protocol/sql/syntax`, expected to fail.
