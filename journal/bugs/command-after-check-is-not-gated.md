# A command after a polling loop replayed before the event that ended the loop

- **Found by:** Independent test of replay.
- **Symptom:** After `while [ -d /proc/$pid ]; do sleep 0.1; done`, the next command ran before the exit of that process, and the replay said `reproduced`.
- **Cause:** A `stat` has no number, so its edge held the exit of the next access. The edges from that access start at its entry. Before `exit_group` there was no edge at all, and of several PIDs only the last counted. A `SIGCONT` likewise held only the next exit.
- **Fix:** Each edge to a check is marked, and holds the entry of the next access. A cycle does not move that gate.
- **Test:** `TestEntryAfterCheckFollowsWhatTheCheckShowed`.
- **Cost:** Cached indexes are rebuilt.
