# Open: `password-in-brotli-is-unmasked`

**Found by** a review of the documented limits.

**Symptom.** A password that a script got only in a Brotli-encoded response is not masked when the script prints it.

**Cause.** The search for secrets undoes gzip, deflate and zstd, but not Brotli.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/password-in-brotli-is-unmasked` in `test/reproducers` is expected to fail.
