# A secret was shown in base64 that wraps at column 76

- **Found by:** independent test of the clients. Release 0.3.0 has it too.
- **Symptom:** `printf %s "$API_TOKEN" | base64` replayed a token of 64 characters in two readable lines.
- **Cause:** only unbroken encodings were known, and output is masked line by line.
- **Fix:** each such line can be decoded alone. It is masked if it ends with at least four bytes of the start of a secret, or starts with as many of its rest. Listing the pieces for all 57 offsets was rejected: it needs about 30 times the memory. Other widths are not followed, apart from the lines of key files.
- **Cost:** a second, reversed list of the secrets, which is built at the first line of base64. The whole line is masked. `dump` of 40 MB of base64 took 2.8 s of CPU time instead of 1.3 s, in one run.
- **Test:** `TestSecretInWrappedBase64IsMasked`.
