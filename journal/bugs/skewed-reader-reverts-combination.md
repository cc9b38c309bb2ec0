# A second seal of a combination had no effect

- **Found by:** Independent test with wrong clocks.
- **Symptom:** The name still meant the runs of a reader whose clock was ahead.
- **Cause:** The records of a name were ordered by their writers' clocks.
- **Fix:** A new record sorts after the existing ones, by a random distance. A first attempt added 1, and an independent test showed that concurrent seals then conflicted.
- **Test:** `TestSealReplacesACombinationFromALaterClock`, `TestConcurrentSealsAfterALaterClockGetDistinctNames`.
- **Cost:** None.
