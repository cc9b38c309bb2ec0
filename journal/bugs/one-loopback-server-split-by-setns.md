# One loopback server counted as two, which hid a lost update

**Found by** an independent test of the change that made a loopback address one peer in each network namespace. No release had that change.

**Symptom.** Two clients entered the namespace of a Redis server, one of them from a second thread or through a pidfd. `races` missed their lost update, and a proven edge became a guess. The same happened to a client that reached the server through a forwarded port.

**Cause.** A socket whose namespace was unknown got that of its script, and two namespaces were taken as proof of two servers.

**Fix.** The change is reverted.

**Cost.** [`loopback-of-two-namespaces-merged`](loopback-of-two-namespaces-merged.md) is open again. Indexes are rebuilt.

**Test.** `TestOneLoopbackServerKeepsItsEdgesAcrossNetworkNamespaces` in `internal/analysis/causal`.
