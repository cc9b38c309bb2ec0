# `history` marked a write as lost that the next update had read

- **Found by:** An independent test of the on-call workflow.
- **Symptom:** Two workers that updated one key in turns, under a lock, had a `lost write`.
- **Cause:** The cycle in which A writes, B writes and A reads matched also if B had read A's value, and A's read began its next update.
- **Fix:** That sequence is no cycle, unless A then only writes its old value again.
- **Cost:** None.
- **Test:** `TestHistoryMarksNoWriteThatTheNextUpdateHasRead`.
