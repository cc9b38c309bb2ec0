# Open: `slow-backlog-expires-neighbor-of-lost-script`

- **Found by:** Independent test of the changes to retention.
- **Symptom:** A host is cut off for longer than the retention period, and then needs more than a few seconds for its backlog. The other side of a race expires before the shared access and the failure arrive.
- **Cause:** The first late segment makes the run `running`, so it has no `LostEnds`. [The lost tail](late-events-lose-race-neighbor.md) has saved no hold, and the neighbor is overdue.
- **Attempts:** None was built. An ordinary hold would keep the unrelated runs for good once the script has failed.
- **Lead:** A hold that lasts only until the script's end is saved.
- **Partial fix:** Under 80% full, expiry [waits for a host with a backlog](../causal-selection.md#silent-hosts) (`TestRunsStayWhileALiveHostSendsItsBacklog`).
- **Test:** `TestNeighborOfALostScriptIsKeptWhileItsBacklogArrives` is expected to fail. It sets the `running` status itself.
