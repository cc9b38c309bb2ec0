# A close inside a gap closed a cycle

- **Found by:** An independent test of the core.
- **Symptom:** After one overflow the run was refused, often also for its scripts without a gap.
- **Cause:** The descriptor stayed in the table, so its close was dated at the end of the process and linked to the peer's earlier read of the end.
- **Fix:** Closes and reads of the end that follow a gap of their process are matched only if the clocks agree. Dropping them all lost true edges.
- **Test:** `TestCloseAfterGapIsNotMatched`.
