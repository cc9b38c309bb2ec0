# A password that a subquery or a window function returned was not masked

- **Found by:** an independent test of the [masking of selected members](selected-member-is-not-masked.md).
- **How it showed:** `logs` printed the result of `SELECT (SELECT password ...)`, `first_value(password) OVER (...)` and `d->$1`.
- **Cause:** an expression with `SELECT`, `WHERE` or `OVER` had no names, only `->>` took a bound key, and binary `jsonb` was not decoded.
- **Fix:** the select lists and aliases of subqueries count, as do the operands of `UNION`, the argument of a window function, and each bound key. Binary `jsonb` is decoded like its text.
- **Cost:** the secrets of each recording are searched again.
- **Tests:** `TestSecretOfAnExchangeIsMasked` in `debug/inspect`, `TestBoundKeyNamesItsColumn` in `analysis/protocol/sql/syntax`, and `TestBinaryJSONBIsDecodedLikeItsText` in `analysis/protocol/postgres`.
