# The plan of a subset grew with the square of the number of children

- **Found by:** An independent test at scale.
- **Symptom:** `replay -p` of 72,000 subshells passed 5 GiB before a script started.
- **Cause:** Each pass of 16 processes kept a table with a row for every process.
- **Fix:** A finished pass keeps only the rows that have gates. The time is still quadratic: that replay now takes 817 MiB and 95 s on four cores.
- **Test:** `TestPlanOfASubsetNeedsNoTableForEachPass`.
