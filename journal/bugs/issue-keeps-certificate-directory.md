# `cluster issue` kept a `certificate_directory` in another spelling

- **Found by:** An independent test of the operator's tools.
- **Symptom:** With `Certificate_Directory`, or after a byte order mark, the new key went to the administrator's directory and the home had none.
- **Cause:** The line was removed by a pattern that was stricter than the parser.
- **Fix:** The pattern ignores case and the mark.
- **Cost:** None.
- **Test:** `TestIssuedHomesShareNoCertificateDirectory`.
