# A late read could not reverse the guess between two writes

- **Found by:** Reading the code of periods, and then by the property test once it read each key a second after its writes.
- **Symptom:** Two overlapping writes kept the order of their estimated times, although a read over 4 s after their period returned the value of the first.
- **Cause:** A period owned no edge between requests that an earlier one had completed, and amendments only lowered grades.
- **Fix:** [Undecided writes](../late-evidence.md). The withdrawn guess is no longer listed, and the true edge holds the reply.
- **Left:** The guess still orders the two sends in a replay. A component that is divided into windows has no undecided writes.
- **Test:** `TestDividingARunChangesNoAnswer/late_reads`.
