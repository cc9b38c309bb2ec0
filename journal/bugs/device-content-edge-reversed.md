# A device's initial value was attributed to an overlapping command

**Found by** an independent test of inferred order.

**Symptom.** A device reported `mtu 9000` while a command that set the same value had been received but not applied. The `content` edge from the command was `likely`.

**Cause.** The rule did not allow for an initial value.

**Fix.** The edge is a guess unless the command was answered before the read was sent.

**Test.** `TestOpaqueRequests` in `internal/analysis/causal`. It had expected the wrong grade for this overlap, and now checks both grades.
