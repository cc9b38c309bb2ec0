# A first rename made a long run lose its periods

- **Found by:** The generated test of two hosts.
- **Cause:** A call on two paths counts as a batch. A first batch counted as new evidence about earlier periods, so the run needed the undivided index and its memory.
- **Fix:** It is no evidence for a file system, whose calls the times order.
- **Test:** `TestLateRenameKeepsThePeriods`.
