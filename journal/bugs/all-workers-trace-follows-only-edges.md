# Open: a trace on all workers follows only the edges

- **Found by:** the tests of the fix for [order without an edge](order-without-an-edge-lost.md).
- **Symptom:** with `--all-workers --trace`, and neither `--run-ahead` nor `--until`, the trace can list an effect before its cause. The output is in order.
- **Cause:** the workers then get only the gates of the edges.
- **Failed attempt:** gates for the recorded times gave the right order, but cost a network delay for each access. Fault cases of `test/workers` then exceeded their two minutes on a busy machine.
- **Not tried:** merging the workers' events by time and gates in the command, or leaving out the gates between two transfers on sockets.
- **Test:** `TestTraceOnAllWorkersKeepsOrderWithoutEdges`, expected to fail as `all-workers-trace-follows-only-edges`.
