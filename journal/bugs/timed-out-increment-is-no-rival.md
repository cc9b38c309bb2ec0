# A timed-out write of an unknown value was no rival source

- **Found by:** an independent test of scripts, with a proxy that delays requests and replies.
- **How it showed:** `EXISTS` saw a timed-out `INCR`, and was `likely` to follow a `SET` that was still in flight.
- **Cause:** only unanswered writes of an equal value were rivals.
- **Fix:** every unanswered write whose result may match is one.
- **Test:** `TestRivalSourceLeavesOnlyAGuess` in `analysis/causal`.
