# A datagram to an address that had moved had no edge

**Found by** an independent test of the core.

**Symptom.** A datagram's `recv` could replay before its send if the host got the address after the scripts had started, as in a failover.

**Cause.** Sends were matched only with the receives of the host that had their destination at the start of a script.

**Fix.** A receive on a host to which no such send was addressed is guessed to follow the last send of that content to that port whose source fits.

**Cost.** The index keeps each datagram to an unrecorded host while it is built, or for one period.

**Test.** `TestDatagramToAMovedAddressPrecedesItsReceive`.
