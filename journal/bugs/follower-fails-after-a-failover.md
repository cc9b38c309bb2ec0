# A follower failed when another stream began to supply its events

- **Found by:** The mixed run on overloaded cores.
- **Symptom:** The follower ended with "event 0 of process … is not in the stream that the manifest names".
- **Cause:** Of two streams whose events start at the same index, as after an agent's restart, the manifest names the longer. The pack kept its blocks by stream, and had skipped the duplicates of the one that later became longer.
- **Fix:** The pack keeps its blocks by process.
- **Test:** `TestFollowerKeepsEventsWhoseSupplyingStreamChanges`.
- **Cost:** None.
