# A command was forced before the flag file that it had waited for

- **Found by:** Independent test of replay.
- **Symptom:** A poll that paused in a futex wait had a reversed `likely` edge, and the replay followed it.
- **Cause:** The failed and the successful check both named the next access, which made a cycle. The sweep resolved it by moving the true gate.
- **Fix:** If a later check before the same access shows a change, an edge to an overlapping write starts at the previous access.
- **Rejected:** Starting every edge from a check at the previous access. It loses that order for all checks.
- **Test:** `TestPollWithoutAccessesSurroundsTheChange`, `TestEntryAfterCheckFollowsWhatTheCheckShowed`.
- **Cost:** Such an edge does not carry what the exit of the previous access had waited for.
