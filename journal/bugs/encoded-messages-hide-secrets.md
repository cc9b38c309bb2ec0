# Secrets in chunked, compressed or URL-encoded messages were shown

**Found by** sending recognized forms with requests, aiohttp and curl.

**Symptom.** `dump`, `grep`, `logs` and the Perfetto export showed values that are masked in a plain message.

**Cause.** A secret was learned only from the bytes of a payload and the end of the previous one. A TLS session without a descriptor, as in asyncio, had no previous one.

**Fix.** The search undoes the codings of HTTP/1 and decodes HTTP/2. It also learns the pieces into which chunk headers cut a value. A session without a descriptor is identified by its own identifier.

**Test.** `encoded_secrets_test.go` in `internal/debug/inspect`.
