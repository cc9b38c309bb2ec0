# Two loopback servers in two network namespaces had races

**Found by** an independent test of the clients and connectors.

**Symptom.** Two servers on one loopback port in two network namespaces count as one, which gives false edges and races.

**Cause.** `ResolveEndpoint` qualifies a loopback address only by its host.

**Failed attempt.** Adding the inode of the socket's namespace to the address removed the false races, but [hid true ones](one-loopback-server-split-by-setns.md), which is worse. It was reverted.

Splitting only where both namespaces are known would not suffice. One server is at the same loopback address in two namespaces if its port is forwarded, as by `docker run -p 6379:6379`, or if its container restarts. A fix needs evidence that the servers differ, such as the identity of the listening socket together with contradicting replies.

**Fix.** The edges stay. `races` leaves out a pair from two namespaces and says so, and `why` confirms no cause that has one.

**Cost.** So it is for a true race through a forwarded port, unless `inference.toml` names the service.

**Tests.** `TestFixedIssues/loopback-of-two-namespaces-merged` and `TestLoopbackOfTwoNamespacesStatesNoRace`.
