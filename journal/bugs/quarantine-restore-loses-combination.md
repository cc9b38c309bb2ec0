# A restored combination was deleted before its runs were back

- **Found by:** Independent test of the operator's tools.
- **Symptom:** After `cluster quarantine restore --all` of 600 runs, the name of a combination was gone.
- **Cause:** The maintenance found none of its runs, since it did not look in the quarantines.
- **Fix:** It keeps what belongs to a quarantined run. A restore also moves a run's pins first, so that an error at `disk_quota` leaves no stream without them.
- **Test:** `TestCombinationCanBeRestoredBeforeItsRuns`.
- **Cost:** None.
