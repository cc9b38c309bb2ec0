# Open: `live-sends-tls-requests-in-clear`

**Found by** a review of the documented limits.

**Symptom.** A live replay sends requests that were recorded under TLS in the clear, with their passwords, to loopback or a host of `replay.live_allowlist`.

**Cause.** `dialScratch` has no TLS.

**Fix.** Not attempted. It needs a setting for the certificate of the scratch service. Refusing such routes would break the documented setup.

**Test.** `TestScratchServiceWithTLSGetsNoPlaintext` is expected to fail.
