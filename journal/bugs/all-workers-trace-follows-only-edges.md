# A trace on all workers followed only the edges

- **Found by:** the tests of the fix for [order without an edge](order-without-an-edge-lost.md).
- **Symptom:** with `--all-workers --trace`, and neither `--run-ahead` nor `--until`, the trace could list an effect before its cause. The output was in order.
- **Cause:** the workers then get only the gates of the edges.
- **Failed attempt:** gates for the recorded times gave the right order, but cost a network delay for each access. Fault cases of `test/workers` then exceeded their two minutes on a busy machine.
- **Fix:** the command holds the verified events as ranges, and writes them in the order that those gates would enforce. No script waits for it.
- **Cost:** the command reads the events and the gates once more, and the trace can trail the replay. If a replay fails, the events that still wait are not written.
- **Tests:** `TestTraceOnAllWorkersKeepsOrderWithoutEdges` and `TestReplayKeepsOrderThroughChannelsWithoutEdges`.
