# A condition on a secret column masked an ordinary value

- **Found by:** an independent test of the [masking of selected members](selected-member-is-not-masked.md).
- **How it showed:** the host name that `IF(token IS NULL, 'unknown', name)` or `GROUP_CONCAT(name ORDER BY token)` returned became `***` everywhere.
- **Cause:** every token of an expression named its value, and so did every string after `->>`.
- **Fix:** `ListColumnNames` follows the nesting. It omits the conditions of `IF`, `CASE` and `FILTER`, sort orders, `DISTINCT ON`, and strings that are not keys. The arguments of any other function still count.
- **Cost:** the secrets of each recording are searched again.
- **Test:** `TestSecretOfAnExchangeIsMasked` in `debug/inspect`.
