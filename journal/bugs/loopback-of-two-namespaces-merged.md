# Open: `loopback-of-two-namespaces-merged`

**Found by** an independent test of the clients and connectors.

**Symptom.** Two servers on one loopback port in two network namespaces count as one, which gives false edges and races.

**Cause.** `ResolveEndpoint` qualifies a loopback address only by its host.

**Fix.** Not attempted. The inode of the namespace alone would split a server whose container restarts, or whose namespace a script has created with `unshare`, and so lose true edges.

**Test.** `TestKnownIssues/loopback-of-two-namespaces-merged` in `test/reproducers` is expected to fail.
