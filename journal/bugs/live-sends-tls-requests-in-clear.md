# A live replay sent requests that were recorded under TLS over the network in the clear

**Found by** a review of the documented limits.

**Symptom.** With a host of `replay.live_allowlist` as the scratch service, passwords and tokens that TLS had protected crossed the network in the clear.

**Cause.** `dialScratch` has no TLS, and the rules for scratch addresses did not consider whether the recorded traffic had.

**Fix.** `parseRoutes` refuses a scratch address on another host for a peer with encrypted traffic, before any connection. On this host the bytes reach no network, and only root can capture them, who can read the replay's memory too.

**Rejected.** TLS to the scratch service needs a setting for its certificate, and the upgrades of PostgreSQL and MySQL. Trying it first on loopback would send a handshake to the documented service without TLS, and protect nothing.

**Cost.** A remote scratch service for such a peer needs a tunnel, such as `ssh -L`.

**Tests.** `TestScratchServiceWithTLSGetsNoPlaintext` checks what a server at a remote address receives, and `TestPlaintextOfTLSStaysOnThisHost` which addresses count as remote. The first once expected a handshake on loopback, where `TestPlaintextOfTLSIsForwarded` expects plaintext.
