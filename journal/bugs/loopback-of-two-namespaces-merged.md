# Open: `loopback-of-two-namespaces-merged`

**Found by** an independent test of the clients and connectors.

**Symptom.** Two servers on one loopback port in two network namespaces count as one, which gives false edges and races.

**Cause.** `ResolveEndpoint` qualifies a loopback address only by its host.

**Failed attempt.** Adding the inode of the socket's namespace to the address removed the false races, but [hid true ones](one-loopback-server-split-by-setns.md), which is worse. It was reverted.

Splitting only where both namespaces are known would not suffice. One server is at the same loopback address in two namespaces if its port is forwarded, as by `docker run -p 6379:6379`, or if its container restarts. A fix needs evidence that the servers differ, such as the identity of the listening socket together with contradicting replies.

**Test.** `TestKnownIssues/loopback-of-two-namespaces-merged` in `test/reproducers` is expected to fail.
