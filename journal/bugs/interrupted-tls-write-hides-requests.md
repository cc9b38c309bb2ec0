# An interrupted TLS write belonged to no request

**Found by** an independent test of the clients and connectors.

**Symptom.** A `sendall` of a Redis pipeline timed out after the server had executed its first command. No request, edge or undecoded byte showed the megabytes that were sent.

**Cause.** Plaintext is recorded only when `SSL_write` succeeds, and the decoder discarded all ciphertext of a connection that had plaintext. The same held for a script that was killed between a send and the return of `SSL_write`.

**Fix.** When the connection ends, application data that no plaintext has claimed becomes undecoded requests, which are ordered like any others. `peers` gives the reason. Alerts and key updates do not count.

**Rejected.** Recording the plaintext of a failed write: a non-blocking client repeats the call with the whole buffer at each `EAGAIN`, and stored recordings would keep the fault.

**Limit.** The commands in such a write have no keys, so `history --key` does not list them.

**Test.** `TestInterruptedTLSWriteIsAnUndecodedRequest` in `internal/analysis/traffic`.
