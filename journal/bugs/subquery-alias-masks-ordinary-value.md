# A secret in a subquery or a `UNION` masks an ordinary value

- **Found by:** an independent test of the [masking of subqueries](secret-of-subquery-is-not-masked.md).
- **How it showed:** `logs` prints `***` for a host name after `SELECT name ... UNION ALL SELECT token ...`, or after `h.name` beside a joined subquery with `token AS name`. That change introduced it.
- **Cause:** `ListColumnNames` merges the names of all operands of a `UNION`, and resolves an alias regardless of the table that qualifies it.
- **Partial fix:** a column that a table of the same `FROM` qualifies no longer gets the names of a subquery's alias. It keeps them in `RETURNING`, after `NATURAL JOIN`, and if a condition has another column of that name, since it may then equal the secret.
- **Open:** a reply does not show which operand of a `UNION` supplied a row, and dropping the names would show the secret. A column of another subquery keeps the names too, since recursive queries and operands with wildcards are not resolved exactly.
- **Tests:** `TestColumnOfATableHasNoSecretNameOfASubquery`, and `TestOrdinaryColumnHasNoSecretNameOfAnotherQuery` in `analysis/protocol/sql/syntax`, which is expected to fail.

**Closed** by [one safe direction](../safe-masking.md): this is now the documented safe direction.
