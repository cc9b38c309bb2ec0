# A timed-out write of the initial value was ordered before its read

- **Found by:** an independent test of scripts, with a proxy that delays requests and replies.
- **How it showed:** the edge was `likely` or `proven`, although the write arrived later or never.
- **Cause:** an unanswered write counted as the source of its value, although the key may have had that from the start.
- **Fix:** its edges are guesses if the initial state, expiry or another unanswered write explains the read too.
- **Test:** `TestRivalSourceLeavesOnlyAGuess` in `analysis/causal`.
