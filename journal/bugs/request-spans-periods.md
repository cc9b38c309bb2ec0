# `history` misplaced a slow request in a long run

- **Symptom:** An HTTP `PUT` of about 10 s was shown before reads that returned the old value, or after one that returned the new value.
- **Cause:** The period of the send guessed the request's edges without its reply, and then dropped the values of its key. The period of the reply could add no edge between accesses of earlier periods.
- **Fix:** A key with an unanswered request keeps its history, up to 65,536 operations. The period of the send emits only what the values already show, and the period of the reply adds the rest.
- **Test:** `TestRequestThatSpansPeriodsHasTheEdgesOfTheWholeRun` compares the edges with those of an undivided index, for 84 combinations of protocol, kind and timing.
