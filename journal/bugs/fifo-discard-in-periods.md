# In a long run, a FIFO's read was matched with a discarded write

- **Found by:** An independent test of a fleet.
- **Cause:** The sum that replaces settled sends had the time 0, so its bytes counted as unread when the FIFO was opened again.
- **Fix:** It has the time of its first send.
- **Test:** `TestDiscardedFIFOBytesStayDiscardedInLaterPeriods`.
