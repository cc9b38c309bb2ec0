# The trace check of the mixed run reported a cycle of edges

- **Found by:** The mixed run at full size, once among 55.8 million edges.
- **Symptom:** Two edges between threaded scripts seemed to form a cycle, and the trace seemed to violate three edges.
- **Cause:** The checker. An inferred edge orders two effects. If a request overtakes one that was sent earlier, the source of the edge is sent after the send of its target has returned, and replay holds the reply instead, as the `gate` of the edge says. The checker allowed that only within one process. Four scripts with eight threads and three Redis counters on four busy cores gave 5,796 such reports among 125,646 edges, exactly as many as there were gates at a reply between two scripts. With the corrected checker the same trace has none.
- **Fix:** The checker accepts a gate at the reply only if it finds, by itself, a path of edges from after the send of the target to the source. Any other edge must still hold the send. After a violation the harness keeps its directory, the traces and an export.
- **Test:** `TestOnlyAnOvertakenSendMayExitBeforeItsEdge`, `TestCrossedRequestsAreOrderedAtTheReply`.
- **Cost:** The checker keeps 12 bytes for each edge between traced processes. The recording of the original failure was deleted, so its three reports could not be examined.
