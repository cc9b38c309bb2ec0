# `verify` reported three failed copies of an intact run on full stores

- **Found by:** an independent test of the operator's tools.
- **Symptom:** exit status 4 and `manifest: not found` for a finished run that was not sealed before the stores became full.
- **Cause:** `verify` required the manifest that it had just failed to save.
- **Fix:** it then warns as before, and verifies the events and code. It still requires a manifest that a summary names.
- **Test:** `TestIntactRunPassesVerificationOnFullStores`.
