# A follower exceeded 4 GB in a run with many children

- **Found by:** An independent test at scale.
- **Symptom:** 450,000 subshells took over 5,100 MiB.
- **Cause:** The index keeps about 4 kB for each process that has ended, and the heap grew to twice its live size.
- **Fix:** Partial. Finished pipes are now dropped, which alone changed nothing (5,132 MiB). The follower also has a soft heap limit of 3 GiB, with which the
  peak was 3,596 and 3,854 MiB. The state of ended processes remains, so a run with many more children will still exceed 4 GB.
- **Test:** `TestFollowerLimitsItsHeap` checks only that the limit is set. `TestFollowerReleasesEndedProcesses` is expected to fail: it measures 1.9 kB for each.
