# A password with a slash in a URL was not masked

- **Found by:** An independent test of the operator's tools.
- **Symptom:** `postgres://admin:ab/cd9x@db1/net` was printed whole.
- **Cause:** The pattern ended the password at a slash, as the URL syntax does. Generated passwords often have one.
- **Fix:** A slash is allowed unless the text before it is a port or a placeholder for one.
- **Cost:** None.
- **Test:** `TestListVariableSecrets`.
