# On a slow link, a run with a large event was never saved

**Found by** an independent test of the core.

**Symptom.** At 2 Mbit/s the agent resent a segment of 3 MB forever, and the run was shown as lost.

**Cause.** The timeouts of client and server covered a whole message, and a retry starts at its first byte.

**Fix.** They start again while the kernel's counters show that a large message is moving. Small calls do not count, so they hide no request that a store never answers.

**Cost.** A sender can hold the memory of a large request for as long as it sends about 10 kB/s.

**Test.** `TestOnlyATransferExtendsATimeout` covers a slow reply. The slow request was checked with `tc`.
