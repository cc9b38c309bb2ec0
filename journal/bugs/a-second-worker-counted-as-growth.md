# A second worker's cache counted as growth

**Symptom.** `TestClosedConnectionsToAHiddenComponentNeedNoMemory` measured 41 to 55 bytes for each connection under the race detector, and 3 without it.

**Cause.** The heap grew once, by 1 MiB, in a varying period. A heap profile showed the cache of footprints of a worker that had just got its first process.

**A wrong guess.** The graph that is written beside the next scan. Waiting for it changed nothing, since a small graph is written at once.

**Fix.** The test has one worker. Its load and its limit are unchanged.
