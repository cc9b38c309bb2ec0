# A read of keys was proven to precede the timed-out put that it saw

- **Found by:** an independent test of scripts, with a proxy that delays requests and replies.
- **How it showed:** a `keys_only` read had a reversed `proven` edge.
- **Cause:** the put got the revision of the first read of its value, which is only an upper bound.
- **Fix:** only a read of another value is ordered by that bound. The others get guesses by time.
- **Test:** `TestRivalSourceLeavesOnlyAGuess` in `analysis/causal`.
