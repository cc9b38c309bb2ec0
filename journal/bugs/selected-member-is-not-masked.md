# A password that a query selected from a document was not masked

- **Found by:** an independent test of the masking of `COPY`.
- **How it showed:** `dump` printed the value of `COPY (SELECT to_jsonb(u)->>'password' ...)`. So it did without `COPY`, also for `SELECT trim(password)`.
- **Cause:** only identifiers named a column of `COPY`, and only a bare column or its alias named one of a plain query.
- **Fix:** both use `ListColumnNames`, which also returns the keys that an operator, a subscript or a function extracts. A value that is a JSON string is also learned without its quotes.
- **Failed attempt:** every name of an expression counted, which masked `lower(token.name)` and `pg_typeof(password)`.
- **Cost:** the secrets of each recording are searched again. Every member under a key such as `credentials` counts as a secret.
- **Test:** `TestSecretOfAnExchangeIsMasked` in `debug/inspect`.
