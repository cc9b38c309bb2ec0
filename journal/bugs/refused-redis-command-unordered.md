# A Redis command that another script's write refused had no edge

- **Found by:** an independent test of scripts.
- **How it showed:** `BUSYGROUP`, `NOGROUP`, a small ID of `XADD`, an `INCR` of text and the error of a Lua script could replay before their cause.
- **Cause:** only two errors counted as reads of the key. A script's error left its outcome unknown, and it was treated as unanswered.
- **Fix:** the list has the other errors that depend on a value. A script that has replied is ordered by its times, although its writes stay uncertain. A refused command that is not modeled reads every key. `READONLY` errors and roles read the state of the server, and `PUBSUB` its channels.
- **Failed attempt:** at first the search took the uncertain write of a failed script for the source of any value, even one that another write had stored. An independent check found that. The exact write is now presumed.
- **Cost:** such an uncertain write withdraws the proofs of its key. In that check's fuzzer of failing scripts, from `0a5ccfe` to `e11dd87`, the conflicting pairs in the right order rose from 10,297 to 14,483, but wrong guesses from 561 to 1,166. With dropped requests, 12 formerly confident orders in 1,500 episodes became reversed guesses. Refused writes have been corrected since. Presuming a source for every request that found its key present reversed guesses between `ZADD` requests, so only refusals get one.
- **Test:** `TestReadFollowsTheWriteOfItsValueAfterAFailedScript` and `TestRefusedRedisCommandFollowsItsCause` in `analysis/causal`.
