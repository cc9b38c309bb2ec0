# A secret in a subquery or a `UNION` masks an ordinary value

- **Found by:** an independent test of the [masking of subqueries](secret-of-subquery-is-not-masked.md).
- **How it showed:** `logs` prints `***` for a host name after `SELECT name ... UNION ALL SELECT token ...`, or after `h.name` beside a joined subquery with `token AS name`. That change introduced it.
- **Cause:** `ListColumnNames` merges the names of all operands of a `UNION`, and resolves an alias regardless of the table that qualifies it.
- **Fix:** open, not attempted. A reply does not show which operand supplied a row, and dropping the names would show the secret. The join needs aliases for each table.
- **Test:** `TestOrdinaryColumnHasNoSecretNameOfAnotherQuery` in `analysis/protocol/sql/syntax`, expected to fail.
