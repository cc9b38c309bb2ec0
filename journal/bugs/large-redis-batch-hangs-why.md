# `why`, `races` and `diff` hung on requests with 50,000 keys

**Found by** an independent test of the clients and connectors.

**Symptom.** `why` had not ended after 420 s on eight Redis requests.

**Cause.** For each key, the search for cycles across two keys visited every key of the earlier requests, and compared each result with all others.

**Fix.** The later writes of a request are listed once, only the best three cycles are kept, and the search has a budget. The same shape was removed from the list of races and the search for a lost lock. The comparisons of SQL conditions and the search of `why` for lock holders got budgets.

**Cost.** Beyond a budget an anomaly may be missed. `why` and `races` then say so.

**Test.** `TestLargeBatchesAreAnalyzedInLinearTime` and `TestComparisonsOfConditionsAreBounded`.
