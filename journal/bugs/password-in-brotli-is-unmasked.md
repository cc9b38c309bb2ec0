# A password from a Brotli response was not masked

- **Found by:** A review of the documented limits.
- **Symptom:** A script printed a password that it had got only in a Brotli-encoded response, and `logs` showed it.
- **Cause:** Bodies were decompressed only from gzip, deflate and zstd.
- **Fix:** `newDecompressor` also takes `br`, for masking, decoding and live replay alike.
- **Test:** `TestSecretOfAnEncodedMessageIsMasked/Brotli`.
- **Cost:** One more dependency, and about 270 kB in the binary.
