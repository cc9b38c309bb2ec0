# Writes over SSH and NETCONF to one device had no edge

**Found by** a review of the documented limits.

**Symptom.** A replay could reverse them, unless a `[[service]]` joined the ports.

**Cause.** Each port was its own component.

**Fix.** Port 830 belongs to the component of port 22 of its address. The two protocols name a setting differently, so writes are still ordered by time, and `races` does not pair them.

**Cost.** None measured.

**Test.** `TestCommandLineAndNETCONFReachOneDevice` in `internal/analysis/causal`.
