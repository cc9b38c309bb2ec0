# The trace check of the mixed run reported a cycle of edges

- **Found by:** The mixed run at full size, once among 55.8 million edges.
- **Symptom:** Two edges between threaded scripts seemed to form a cycle, and the trace seemed to violate three edges.
- **Cause:** The checker. An inferred edge orders two effects. If a request overtakes one that was sent earlier, the source of the edge is sent after the send of its target has returned, and replay holds the reply instead, as the `gate` of the edge says. The checker allowed that only within one process. Four scripts with eight threads and three Redis counters on four busy cores gave 5,796 such reports among 125,646 edges, exactly as many as there were gates at a reply between two scripts.
- **Fix:** The checker accepts a gate at the reply only if it finds, by itself, a path of other gates from after the send of the target to the source, and if `dump --json` shows that the gate is the next receive of that thread from that peer (`checktrace -run`). Any other edge must still hold the send. After a violation the harness keeps its directory, the traces and an export.
- **Rejected:** A first version trusted the gate that an edge names, and dropped an edge without one. It accepted real cycles.
- **Test:** `TestOvertakingExcusesNoOtherCycleOrLateGate`, `TestOnlyAnOvertakenSendMayExitBeforeItsEdge`, `TestCrossedRequestsAreOrderedAtTheReply`.
- **Cost:** The checker keeps 16 bytes for each edge. It still reports an overtaken request that has no reply, or whose reply is not the next receive of its thread. The recording of the original failure was deleted, so its three reports could not be examined.
- **Later:** The sweep also [moved gates needlessly](threaded-redis-fails-trace-check.md).
- **Result at full size:** The same command then had no violation in either trace, among 58.2 million edges. It showed [another bug](unrecorded-increment-loses-edge.md).
