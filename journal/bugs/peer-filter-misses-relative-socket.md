# `ls --peer` missed a socket that a script named by a relative path

- **Found by:** An independent test, as a lead.
- **Symptom:** `ls --peer /run/redis/redis.sock` omitted a run that had connected to `redis.sock` in that directory.
- **Cause:** Paths were compared as strings, and a segment header has no working directory.
- **Fix:** A relative path matches each path that ends with it.
- **Cost:** A socket of that name in another directory matches too.
- **Not changed:** The address of an accepted client is no peer. It would relate every server to each run on its clients' hosts, and add a peer for each connection.
- **Test:** `TestPeerFilterMatchesRelativeSocketPaths`.
