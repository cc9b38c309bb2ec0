# A password in `terraform output -json` was not masked

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `{"db_password": {"sensitive": true, "value": ...}}` was shown.
- **Cause:** `value` had to be the first member.
- **Fix:** It may be any member.
- **Test:** `TestSecretOfAnExchangeIsMasked`.
- **Cost:** None.
