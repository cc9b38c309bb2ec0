# `why` missed a write of a large running run, without a note

- **Found by:** Independent test of the cluster under faults.
- **Symptom:** A script of a large running run wrote to a new server. For up to a minute `why` called the writer unknown.
- **Cause:** Such a run never counted as unindexed, although its coarse uses named only the peers of its last reading.
- **Fix:** A search waits up to 3 s for another such run to be read again, and otherwise says that it is incomplete. It does not wait for the run that it explains. Selections for holds are repeated until then.
- **Attempts:** A coarse use of any peer from the last reading on was not built: every failure would keep every large run.
- **Cost:** Up to 3 s for a search of the last minute, while a large run is running.
- **Test:** `TestQueryDoesNotMissANewPeerOfALargeRunningRun`.
