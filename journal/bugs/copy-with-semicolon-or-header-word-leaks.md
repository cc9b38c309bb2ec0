# A semicolon in a string, or a comment, hid the passwords of a COPY from masking

- **Found by:** an independent test of a fix of masking.
- **Symptom:** `dump` showed the passwords of a `COPY` with `$$a;b$$`, `E'o\'b;'` or `-- no header`. It also showed `DB_PASSWORD=default`.
- **Cause:** that fix had its own pattern for SQL tokens, and applied its new status words under every name.
- **Fix:** the tokens come from the SQL lexer. Those words count as a status only under a name that starts with a verb.
- **Also fixed:** the columns of `SELECT * FROM (SELECT ...)`, of a `UNION` in parentheses, and after `IS DISTINCT FROM`.
- **Test:** `TestSecretOfAnExchangeIsMasked`, `TestStatusWordUnderANameWithoutAVerbIsASecret`.
