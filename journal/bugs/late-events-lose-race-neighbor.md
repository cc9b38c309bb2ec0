# The other side of a race expired while the failed script's agent was down

- **Found by:** Independent test of the core.
- **Symptom:** A script failed at a lock during an outage that outlasted the retention period. When its events arrived, the holder had expired.
- **Cause:** A lost run kept only the runs that shared something with its saved events.
- **Fix:** It also keeps those that were active in the minute after the last saved event of each lost script. That saves no holds, so the unrelated ones expire once the events arrive. [A longer outage](long-outage-expires-later-neighbor.md) is still open.
- **Cost:** Summary version 6. A host that never returns keeps the runs of that minute until `rm` of its lost runs, or 64 of them on half-full stores.
- **Test:** `TestLostScriptKeepsConcurrentRunsUntilItsEventsArrive`.
