# A run that named a failure's peer differently expired

**Found by** an independent test of the operator's tools.

**Symptom.** Clients of `/run/redis.sock` and `/var/run/redis.sock`, or of `[::1]` and `127.0.0.1`, were no neighbors.

**Cause.** Peers were compared as text.

**Fix.** A Unix socket is compared by its file name, and the addresses of `localhost` are one. At first, other sockets of that file name could displace the true neighbor, as an independent test showed. Such a match now ranks last.

**Test.** `TestRunsThatNameOnePeerDifferentlyAreNeighbors` and `TestOtherSocketsOfOneFileNameDisplaceNoNeighbor`.
