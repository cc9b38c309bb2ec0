# Passwords of databases were shown

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** A bound parameter for a column `password`, the result of such a column, and a pipelined `GET` of such a key (pipelined-redis-password-is-unmasked) were printed.
- **Cause:** Secrets were learned from single payloads, in which the value is apart from its name.
- **Fix:** The search for secrets decodes the connections to Redis, PostgreSQL, MySQL and etcd, including statements that fail.
- **Test:** `TestSecretIsLearnedApartFromItsName`.
- **Cost:** That search decodes all such traffic once for each recording.
