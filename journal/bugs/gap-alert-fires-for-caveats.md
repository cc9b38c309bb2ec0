# The alert on gaps fired for caveats

- **Found by:** An independent test of the operator's tools.
- **Symptom:** `gaps_total` rose at each start of a script with SQLite in WAL mode, although no run had a gap.
- **Cause:** The counter left out only preemptions, while `ls` leaves out all caveats.
- **Fix:** Both use `Gap.IsCaveat`.
- **Cost:** None.
- **Test:** `TestCaveatIsNotCountedAsAGap`.
