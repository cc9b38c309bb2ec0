# `--live` forwards an unanswered write after the read that has counted it

- **Found by:** an independent test of replay.
- **How it shows:** after an `SADD` that lost its reply, `SCARD` diverges on an identical server if an `SMEMBERS` follows.
- **Cause:** inference guesses that such a write took effect just before the first read of its value, and that guess outranks the order in which the script sent them.
- **Tried and undone:** commit `038f3747` deferred the write until a probe showed that a read needed it, and let the guess give way. An independent test of that fix found that a write which really was late
  then overtook an earlier read that shows its absence: 20 of 184 random cases diverged that had not before.
- **Fix:** one rule for all Redis commands. Before the replay, `outcomeSearch` executes the requests that share keys with the write on the scratch server, with and without it and at each position,
  and restores the keys. The replay follows an execution that gives every recorded reply. Of 1,000 generated histories of one client, 419 diverged and 19 were `reproduced` with a false state. Now none does either.
- **Cost:** those requests are executed at least twice, and one at a time. The earlier rules remain for scripts, unmodeled commands, replicas and keys of over 1 MiB.
- **Test:** `TestLaterRepliesDecideAnUnansweredRedisWrite` and `TestGeneratedHistoriesNeitherDivergeNorLeaveAFalseState`. The figures are from `-histories 1000`.
