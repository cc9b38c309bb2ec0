# The trace check failed for a request across the boundary of a period

- **Found by:** [A typical run](../time-fleet-run.md#the-typical-run-on-this-follower), with 4 violations among 380,498 edges. The report had only two line numbers and one access of `lock_holder3`, and the recording was lost.
- **Reproduced:** By a mixed run on five hosts with twelve planted failures, 7 s apart, and 2.4 million accesses. The cuts before four of them had 1, 4, 1 and 2 violations, all at the request of `lock_holder` whose reply takes 5 s.
  The line numbers of the original put its access at that request too. That it had the same cause is inferred from this.
- **Cause:** The checker. The request was sent in one period and answered in the next, which guessed that some writes had taken effect before it. Such an edge holds the last receive of the reply, as [documented](../../docs/internals/periods.md#boundaries), and the replay did hold it.
  The checker knew nothing of periods. It accepted a gate at a reply only after an overtaking, and only at the first receive. Any blocked pop across a boundary failed likewise.
- **Fix:** `edges --json` has `to_period` and `spans_boundary`. The checker accepts a gate at a part of the reply if the send lies in an earlier period than the one that found the edge.
  It does not trust those fields: in the trace, the targets of all edges must keep to their periods, and that gate must follow the period of the send. So it now also checks the boundaries, which it never did.
- **Rejected:** Accepting every gate at a reply whose source was sent later by the recorded times. That holds for most gates that are needlessly late. Dropping such guesses from the index, since a proven edge can have the same form.
- **Result:** No violation after those four cuts, in the whole trace of all scripts (573,154 edges), or in that of a subset.
- **Evidence:** A violation now has both events, each edge of the path with its rule, confidence and gate, and the accesses at the ends of the path. The workloads keep that text in their report.
- **Test:** `TestRequestAcrossABoundaryIsOrderedAtItsSend`, `TestOnlyARequestAcrossABoundaryMayBeHeldAtItsReply`, `TestViolationNamesItsEventsAndPath`.
- **Not done:** Those guesses put the effect of the request at an eighth of its duration or later, although its first bytes had come after a millisecond. They are probably reversed.
