# Two servers on one loopback port in two network namespaces counted as one

**Found by** an independent test of the clients and connectors.

**Symptom.** `races` reported a lost update between two Redis servers, each on `127.0.0.1:6379` in its own namespace.

**Cause.** `ResolveEndpoint` qualified a loopback address only by its host.

**Fix.** It adds the inode of the socket's namespace. The name shows it, except for the namespace of the host's first script. `--live` prefers a peer's name to an address that several have.
The inode also splits a server whose container restarts. The recording does not show whether that is one server, so the rules for two addresses apply.

**Cost.** An edge across such a restart is a guess unless the writes before it explain the changes after it, and undecoded requests get none. Replay still keeps the order of their times. Indexes are rebuilt.

**Limit.** The inode of a namespace that a script creates is not recorded, and the kernel reuses the inode of one that has ended.

**Tests.** `TestLoopbackAddressIsOneComponentInEachNetworkNamespace` and `TestServerOfARestartedContainerKeepsItsEdges` in `internal/analysis/causal`, and `TestPeerOfEachNetworkNamespaceIsSelectedByItsName` in `internal/replay/live`.
