# The rate of a failure was too low with several groups of stores

- **Found by:** 24 timeouts in 40 starts had the rate 33%.
- **Cause:** Each group indexes all starts of a run of which it has any object, such as a witness, and their counts were added.
- **Fix:** A start counts only in the group that has its first stream. The other groups keep its rows for searches.
- **Tests:** `TestFailureRateCountsEachStartOnceWithTwoGroups`.
