# A renamed secret column was shown behind a wildcard with a join, or behind a cursor

- **Found by:** independent test of the clients. Release 0.3.0 has it too.
- **Symptom:** `grep` showed the password of `SELECT * FROM sites JOIN (SELECT id, password AS value FROM users) u USING (id)`, and of a `FETCH` from a cursor with that alias.
- **Cause:** a wildcard was expanded only if it was the whole select list, and a `FETCH` had no names from its `DECLARE`.
- **Fix:** the fix of [lists of aliases](column-alias-list-hides-secret.md) covers the joins. A session now keeps the declaration of each cursor while secrets are searched.
- **Failed attempt:** splitting the text at spaces missed a cursor behind a comment, so the lexer reads it.
- **Cost:** memory for the open cursors of a connection.
- **Test:** `TestSecretOfAnExchangeIsMasked`, with the two cases of a cursor.
