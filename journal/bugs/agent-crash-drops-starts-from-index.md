# A repeated end erased a script from the index

- **Found by:** Independent test of the cluster under faults.
- **Symptom:** After a crash of the agent, complete runs lacked their requests in `history --since` and `why`, and a cause expired.
- **Cause:** The new stream with the repeated end was summarized alone, and replaced the full summary.
- **Fix:** Each group of streams has the hashes of its scripts. A new stream that names one is read together with that group. A listing that lacks a group of stores replaces nothing.
- **Test:** `TestRepeatedEndReplacesNoSummary`.
