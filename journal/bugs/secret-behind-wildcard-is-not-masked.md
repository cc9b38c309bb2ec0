# A password that `SELECT *` took from a subquery was not masked

- **Found by:** an independent test of the [masking of subqueries](secret-of-subquery-is-not-masked.md).
- **How it showed:** the secret stayed visible after `WITH s AS MATERIALIZED (...)`, `SELECT DISTINCT * FROM (...)`, also in `COPY`, and `WITH s AS (UPDATE ... RETURNING d->>'password')`.
- **Cause:** `ListColumnNames` expected the query directly after `AS`, and `*` directly after `SELECT`. Its caller recognized a subquery only by a second `SELECT`.
- **Fix:** `MATERIALIZED`, `NOT MATERIALIZED`, `DISTINCT` and `ALL` are skipped, and `RETURNING` counts like `SELECT`. As a cost, the secrets of each recording are searched again.
- **Test:** `TestSecretOfAnExchangeIsMasked` in `debug/inspect`.
