# `--live` forwarded an unanswered write after the read that had counted it

- **Found by:** an independent test of replay.
- **How it showed:** after an `SADD` that lost its reply, `SCARD` diverged on an identical server if an `SMEMBERS` followed.
- **Cause:** inference guesses that such a write took effect just before the first read of its value, and that guess outranked the order in which the script had sent them.
- **Fix:** the write is deferred until a probe shows that a read needs it, at the latest until the read that shows its value. The guess gives way to that.
  Always forwarding it first would have broken the case in which it really was late.
- **Test:** `TestCountPositionsAnUnansweredWrite`.
- **Cost:** each such read is sent twice.
