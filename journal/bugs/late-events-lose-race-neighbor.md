# The other side of a race expired while the failed script's agent was down

- **Found by:** Independent test of the core.
- **Symptom:** A script failed at a lock during an outage that outlasted the retention period. When its events arrived, the holder had expired.
- **Cause:** A lost run kept only the runs that shared something with its saved events.
- **Fix:** It also keeps those that were active in the minute after the last saved event of each lost script. That saves no holds, so the unrelated ones expire once the events arrive. [A longer outage](long-outage-expires-later-neighbor.md), [a slow backlog](slow-backlog-expires-neighbor-of-lost-script.md) and [a job with dated names](lost-script-expires-dated-neighbor.md) are still open.
- **Cost:** Summary version 6. A host that never returns keeps up to 64 runs and 64 reused names of that minute until `rm` of its lost runs.
- **Test:** `TestLostScriptKeepsConcurrentRunsUntilItsEventsArrive`.
