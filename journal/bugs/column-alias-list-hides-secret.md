# A password that a list of column aliases renames is not masked

- **Found by:** an independent test of the [masking of subqueries](secret-of-subquery-is-not-masked.md).
- **How it showed:** `WITH u(a, b) AS (SELECT name, password FROM users) SELECT a, b FROM u` returns a password that is not learned.
- **Cause:** `ListColumnNames` reads only the aliases of select lists.
- **Fix:** open, not attempted. Each alias of the list needs the names of the column at its index.
- **Test:** `TestColumnAliasListKeepsSecretName` in `analysis/protocol/sql/syntax`, expected to fail.
