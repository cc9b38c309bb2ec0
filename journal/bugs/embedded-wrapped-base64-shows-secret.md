# Wrapped base64 inside other text shows a secret

- **Found by:** an independent test of the fix of [wrapped base64](wrapped-base64-shows-secret.md).
- **Symptom:** a secret that crosses a line end of base64 is shown if the lines are in a JSON string, or the first has a prefix.
- **Cause:** `findWrappedLines` decodes only whole lines.
- **Attempts:** none.
- **Test:** `TestSecretInWrappedBase64OfAJSONStringIsMasked`, which is expected to fail.

**Closed** by [one safe direction](../safe-masking.md): `findWrappedValues` joins the lines, and `findWrappedLines` takes the end of a line. Test: `TestSecretInEmbeddedWrappedBase64IsMasked`.
