# The other side of a race expired while the failure's group was lost

- **Found by:** A review of the retention rules.
- **Symptom:** A group was rebuilt empty and restored from a backup later. The failures came back, but 2 of their 16 neighbors had expired meanwhile.
- **Cause:** Holds were saved only by `ls` and before an expiry. Until then only the failure's events said what it had used.
- **Fix:** With several groups, a store saves a failure's holds two minutes after it has seen it, and again at doubling intervals for one retention period.
- **Rejected:** Counting a lost script as having used everything does not work, since its end is lost too.
- **Cost:** The holds are written three days earlier, and each failure is ranked about 12 more times.
- **What remains:** A group that is lost within those two minutes, after a backup that has the failure.
- **Test:** `TestNeighborOutlastsTheLossOfTheGroupOfItsFailure`.
