# The gates between periods grew with the square of the number of children

- **Found by:** An independent test at scale.
- **Symptom:** A replay of 60,000 subshells passed 8 GiB before any output.
- **Cause:** Each process of a period got a gate on each process of the previous one.
- **Fix:** A child whose fork lies in the period gets none, and nobody gets one on a process whose last access another process has waited for.
- **Cost:** The order log of a period in which a process ends is read twice.
- **Test:** `TestBoundaryGatesAreLinearInTheNumberOfChildren`.
