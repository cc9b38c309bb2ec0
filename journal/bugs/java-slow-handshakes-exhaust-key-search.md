# Slow handshakes exhausted the search for the TLS keys of Java

**Found by** CI on an overloaded machine, where both TLS 1.2 cases of `TestJavaTLSIsDecrypted` failed.

**Symptom.** After a few handshakes that took over 100 ms each, further connections of a Java client with one thread stayed undecoded.
A server that answers the ClientHello after 150 ms is enough. The recordings were complete.

**Cause.** NativePRNG discards the rest of a read of `/dev/urandom` after 100 ms. If that happened between a ClientHello and the draw of its private key,
`searchDraws` needed 2,000 to 3,500 candidates for the key. All searches of a process share a budget of 16,384 candidates, which regains 384 with each search, so it ran out.

**Fix.** Nothing of the other stream, the mix, is discarded, so there the distance from hello to key is the same for each handshake of one kind. The search keeps the last
four distances and first tries them near the start of each read after the hello, outside the budget. The rest of the search is unchanged. Existing recordings are indexed again.

Requests that `history` decodes in the same recording of Java 17:

| Client and server | Before | After |
|---|---|---|
| One thread, delay of 150 ms, TLS 1.2 with X25519 or P-384 | 6 of 12 | 12 of 12 |
| The same, TLS 1.3 with a HelloRetryRequest | 8 of 12 | 12 of 12 |
| 8 threads, no delay, both versions and both curves | 174 of 192 | 175 of 192 |

**Cost.** At most 484 more candidates for a key that none of the four distances finds.

**Not fixed.** Draws of other threads change the distance, so a key can still be missed if many threads connect at once.

**Test.** `TestJavaKeysAreFoundAfterBufferExpiry` in `internal/analysis/protocol/tlsrecord` tries each combination of discards with a model of the generator.
