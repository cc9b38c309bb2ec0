# A check for a free port hid the server on that port

**Found by** an independent test of the core.

**Symptom.** A recorded script listened on a port and closed it. An unrecorded Redis then used the port. Its requests had no edges, `peers` omitted it, and replay reversed a write and a read.

**Cause.** A channel counted as a recorded server if any recorded process had ever listened on its address.

**Fix.** A stream address is also a hidden component if it answered a connection that no recorded process accepted.

**Test.** `TestListenerThatAcceptedNothingHidesNoServer` in `internal/analysis/causal`.
