# A live divergence showed most of a secret

- **Found by:** independent test of the clients. Release 0.3.0 has it too.
- **Symptom:** the lines `expected:` and `actual:` had 22 of the 32 characters of a token.
- **Cause:** they quote summaries, which a decoder cuts short, and were masked only for whole values.
- **Fix:** `MaskSummaries` also masks the start of a secret before each ellipsis.
- **Cost:** none.
- **Test:** `TestSecretInACutSummaryOfASentenceIsMasked`.
