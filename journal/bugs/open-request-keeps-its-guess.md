# A period guessed about an open request, and never took it back

- **Found by:** An independent test of order in long runs, with three reproducers. Regressions from 0.4.0.
- **Symptom:** Above 4 million events, `races` swapped the sides of a lost update whose write took 18 s, `history` put a blocked pop before its push, and `edges` listed edges that had no gate or held only a reply.
- **Cause:** The period of the send took the request for an unanswered one, and listed guesses. The period of the reply dropped an edge of the same pair in either direction, and could hold no earlier event.
- **Fix:** [Provisional edges and holds](../late-evidence.md). Only the period of the reply lists guesses.
- **Failed attempts:** The provisional edge to an overlapping request first ended at its effect. That claimed more than its reply shows, and rejected a true edge.
- **Cost:** In the design's entry.
- **Test:** `TestDividingARunChangesNoAnswer`, and `TestRequestAcrossABoundaryIsOrderedAtItsSend`, which replaces the test that expected the gate at the reply.
