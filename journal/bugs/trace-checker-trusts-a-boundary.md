# The trace checker took the product's word for a boundary, and never saw a plain replay

- **Found by:** An audit of the fault tests.
- **Symptom:** An edge with `spans_boundary` was compared only at its reply, also in a trace of one period, and also if both sends lay in the same period. The product emitted the latter form, with a gate that ordered nothing.
  The default replay, with levels and pieces, has no trace and was not compared with the edges at all.
- **Cause:** The field says which period *found* an edge. That a send cannot be held follows only from the period in which the *source* was entered, and the listing lacked that.
- **Fix:** `edges --json` has `from_period`, and the checker ignores `spans_boundary`. It accepts a gate at the reply only if the source lies in a later period than the send, requires that both ends of every edge keep to their periods in the trace,
  and counts the accepted edges by rule and confidence. `CheckOutput` compares the lines of a plain replay with every path of edges.
- **Rejected:** Requiring by the recorded times that the send returned before the source began. Both can lie within a clock error of the boundary, on different hosts.
- **Not done:** The sampled check on several machines still passes one trace as the order of the threads too.
- **Cost:** One more lookup of a period for each line of `edges`.
- **Test:** `TestOnlyARequestAcrossABoundaryMayBeHeldAtItsReply`, whose cases "no boundary" and "source in the same period" passed the old checker; `TestOutputMustFollowEachPath`; `TestOutputOfAPlainReplayFollowsEveryEdge`, with a mutant of each output.
