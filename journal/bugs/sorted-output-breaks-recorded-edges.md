# Sorting the output broke recorded edges

- **Found by:** An independent test of order, with a delay of 20 ms from one host to the stores. 0.4.0 has it too.
- **Symptom:** 5% of the turns of two scripts appeared before their cause, if two unrelated scripts shared a lock.
- **Cause:** The sorter kept the exact times of each host. If a wrong guess gave the oldest chunk of every host a cause, it wrote one anyway.
- **Fix:** It follows the causes to a chunk that has none. That may overtake an older chunk of its host, within the clock error.
- **Rejected:** Breaking the guess instead. The order log tells recorded edges from inferred ones, but not a guess from a proof.
- **Left:** Once its queries have taken half of a replay's time, the sorter orders by the estimated times alone.
- **Test:** `TestSorterBreaksNoEdgeWhereAGuessContradictsTheTimes`.
