# A pinned combination stopped opening after a second seal

- **Found by:** Independent test of the stores.
- **Symptom:** `seal NAME` with more runs kept the name pinned, but the added run expired.
- **Cause:** Only `pin` pinned the runs of a combination.
- **Fix:** The seal of a pinned name pins its runs first.
- **Test:** `TestPinnedCombinationKeepsTheRunsOfALaterSeal`.
- **Cost:** None.
