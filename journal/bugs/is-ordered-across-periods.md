# Happens-before was wrong for threads across periods

- **Found by:** An audit of the tests with more seeds.
- **Symptom:** `IsOrdered` was true for concurrent accesses in 17 of 737 seeds, so `why` and `races` could dismiss a real race.
- **Cause:** The search across periods assumed that access n exits before n+1 enters. A blocked thread's Exit can follow any number of entries.
- **Fix:** A recorded edge of a period stores how many entries precede the Exit of its target. That is the position from which the order log is written, so both
  searches now use the same one.
- **Test:** `TestPeriodsKeepRecordedOrderAndEnforceEveryGate`, which now always runs those seeds.
