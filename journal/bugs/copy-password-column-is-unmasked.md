# The passwords of a `pg_dump` were not masked

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `dump` and `logs` showed a password column that `COPY` had sent or received.
- **Cause:** Only result rows and parameters were paired with their columns.
- **Fix:** The PostgreSQL decoder splits the text, CSV and binary formats, with the columns of the statement or of the header.
- **Test:** `TestSecretOfAnExchangeIsMasked`.
- **Cost:** None. A `COPY` that names its columns nowhere is still missed, as is one that exceeds the buffer of the decoder.
