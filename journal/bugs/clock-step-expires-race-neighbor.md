# Correcting a host's clock let the other side of its failure expire

- **Found by:** Independent test with wrong clocks.
- **Symptom:** It expired if the clock was set back during the failed script, or before the next start of a reused name.
- **Cause:** A run had one clock offset, measured at its end.
- **Fix:** A failed start for which that may not hold also selects neighbors by the stores' times of its registration and its last segment.
- **Test:** `TestFailureKeepsItsNeighborIfItsClockIsSetBackWhileItRuns`, `TestFailedStartKeepsItsNeighborIfItsClockIsCorrectedLater`.
- **Cost:** Each store scans the headers of a failed run once. `ls` may show an expiry time for such a neighbor until the stores have saved its hold.
