# A password that a list of column aliases renames was not masked

- **Found by:** an independent test of the [masking of subqueries](secret-of-subquery-is-not-masked.md).
- **How it showed:** `WITH u(a, b) AS (SELECT name, password FROM users) SELECT a, b FROM u` returned a password that was not learned.
- **Cause:** `ListColumnNames` read only the aliases of select lists.
- **Fix:** each item of `FROM` has its own columns, and an alias of a list gets the names of the column at its index. That covers `WITH`, subqueries, `VALUES` and a function with one column. A result column that a wildcard takes from a join is looked up by its name.
- **Cost:** the secrets of each recording are searched again. If a wildcard returns two columns of one name, and one is a secret, both are masked.
- **Limit:** in `FROM users u(a, b)`, neither the statement nor the reply has the column's name, so its value is not recognized.
- **Tests:** `TestColumnAliasListKeepsSecretName` in `analysis/protocol/sql/syntax`, and `TestSecretOfAnExchangeIsMasked` in `debug/inspect`.
