# New passwords in `ACL SETUSER` and `SET PASSWORD` were not masked

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `dump` showed the new password of a rotation script.
- **Cause:** No pattern had these forms.
- **Fix:** Patterns for them, for an SQL hash function around a password, and for `etcdctl user add`.
- **Test:** `TestSecretOfAnExchangeIsMasked`.
- **Cost:** None.
