# Concurrent TLS requests were given to the wrong peers

**Found by** an independent test of the connectors.

**Symptom.** An asyncio script sent one HTTPS request to each of 8 devices, five times. `history` showed 0 to 7 of the 40 with their own peer and reply.

**Cause.** A session with a memory BIO has no descriptor, so its first plaintext was bound to the connection on which the thread had last transferred ciphertext. An event loop serves other connections in between.

**Fix.** The shim reports 30 bits of the session's client random in place of the descriptor, and the decoder finds them in the ClientHello. Older recordings lack them: there a first write waits for the next send of a record that fits its size.

**Failed attempts.** Matching by size and order alone was rejected for new recordings, because a fleet script sends requests of equal size.

**Cost.** A feature bit, 11 lines of C, and two more library calls for each read or write of such a session. In an older recording, first requests of about one size can still be swapped if the event loop sent them in another order than it encrypted them.

**Test.** `TestConcurrentTLSSessionsKeepTheirConnections` in `internal/analysis/causal`, and `TestInterleavedTLSSessionsKeepTheirReplies` in `test/e2e`.
