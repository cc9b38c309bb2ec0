# Wall clocks placed hosts in the periods

- **Found by:** An independent test of faults, twice.
- **Symptom:** A host that joined after a rolling restart of the stores, with a wall clock 15 s behind, had every edge to it rejected. A short script from a host whose clock was far behind made the whole earlier run one period, of 2.6 GB for 8 million accesses.
- **Cause:** A step before the restart had no reading of the new stores, and fell back to the wall clock. The first step began with the first process in the order of the wall clocks.
- **Fix:** A step extrapolates from the first sample that a followed host ever takes of the same store. The first step begins with the earliest event on the stores' clocks.
- **Test:** `TestLateHostIsPlacedByTheRestartedStores`, `TestFirstPeriodStartsWithTheEarliestScript`.
