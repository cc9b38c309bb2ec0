# A password after a column with the alias `case` was not masked

- **Found by:** an independent test of the [masking of subqueries](secret-of-subquery-is-not-masked.md).
- **How it showed:** `SELECT id case, d->>'password' FROM users` returned a password that was not learned.
- **Cause:** `readNodes` took the alias for the start of a `CASE` expression, which then included the later columns.
- **Fix:** `case` is an alias if the next token ends the column, such as a comma or `FROM`. As a cost, the secrets of each recording are searched again.
- **Test:** `TestAliasNamedCaseKeepsLaterColumns` in `analysis/protocol/sql/syntax`.
