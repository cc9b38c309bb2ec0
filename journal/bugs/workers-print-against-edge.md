# Workers printed a line before the line that had caused it

- **Found by:** A review; an independent test of a fleet reproduced it.
- **Cause:** A write that waits for a slower process of its script has already opened its gates. Only a local replay made the other scripts wait for it.
- **Fix:** A worker announces each write when it is verified. The command orders the announcements with the code of a local replay, and prints each content in its turn.
- **Cost:** 47 more bytes of report for each write. Workers and commands of earlier releases still work together, without this order.
- **Test:** `TestGeneratedFleetReplaysInItsOrder`.
