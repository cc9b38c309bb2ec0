# Open: `floating-address-datagram-unordered`

**Found by** an independent test of the core.

**Symptom.** A datagram's `recv` can replay before its send if the host got the address after the scripts had started, as in a failover.

**Cause.** From reading: `newHostTable` knows only the addresses at the admission of each script, and ignores a successful `bind`. `newDatagram` then drops the send.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/floating-address-datagram-unordered` in `test/reproducers` is expected to fail.
