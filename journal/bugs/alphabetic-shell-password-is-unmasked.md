# `DB_PASSWORD=letters` in a shell script was not masked elsewhere

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** The value was shown where the script printed it.
- **Cause:** In code, a bare word counted as a variable, as it is in Python.
- **Fix:** In the code that a shell reads, it is a value.
- **Test:** `TestBareWordIsASecretOnlyInAShell`.
- **Cost:** The first version [masked ordinary words](ordinary-words-masked.md).
