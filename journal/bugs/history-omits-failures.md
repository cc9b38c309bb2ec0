# `history` and `peers` omitted a refused connect and the errors in an `EXEC`

**Found by** an independent test of the fixes.

**Symptom.** A peer that refused every connect was in neither list. A Redis `EXEC` whose commands had all failed was `acknowledged`. One that `WATCH` or `EXECABORT` had aborted was already `failed`.

**Cause.** A connect is no request, and the outcome of an `EXEC` was that of its outer reply.

**Fix.** Both commands read the failed connects as `diff` does. The decoder counts the failed commands of an `EXEC`. Its outcome for inference and live replay is unchanged.

**Cost.** `peers` reads all events of a run of up to 10 million, and says of a larger one that it did not. `history --peer` reads its processes once more.

**Tests.** `TestHistoryListsFailedConnects`, `TestPeerTableCountsFailedConnects`, `TestHistoryShowsFailedCommandsOfAnExec`.
