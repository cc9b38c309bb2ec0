# A read of an expired key was ordered before its write

- **Found by:** an independent test of scripts, with a proxy that delays requests and replies.
- **How it showed:** a delayed `GET` returned nil after a `SET NX PX` had expired, and was `likely` to precede it.
- **Cause:** expiry was a rival of writes, but not of the initial state.
- **Fix:** it is a rival of both.
- **Cost:** such a read is a guess even if the time to live is far longer than the request.
- **Test:** `TestRivalSourceLeavesOnlyAGuess` in `analysis/causal`.
