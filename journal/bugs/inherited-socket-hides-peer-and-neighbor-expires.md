# The peer of an inherited connection related no runs

- **Found by:** Independent fault test.
- **Symptom:** `ls --peer` omitted the run, and the other side of its race expired.
- **Cause:** Peers came only from segment headers.
- **Fix:** A summary adds the inherited peers, bound addresses and named pipes. Manifests, and so IDs, are unchanged.
- **Test:** `TestPeerWithoutARecordedConnectRelatesRuns`.
- **Cost:** Summaries have version 5. Those that were saved earlier still lack inherited peers.
