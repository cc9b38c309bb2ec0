# A Redis command that another script's write refused had no edge

- **Found by:** an independent test of scripts.
- **How it showed:** `BUSYGROUP`, `NOGROUP`, a small ID of `XADD`, an `INCR` of text and the error of a Lua script could replay before their cause.
- **Cause:** only two errors counted as reads of the key. A script's error left its outcome unknown, and it was treated as unanswered.
- **Fix:** the list has the other errors that depend on a value. A script that has replied is ordered by its times, although its writes stay uncertain. A refused command that is not modeled reads every key. `READONLY` errors and roles read the state of the server, and `PUBSUB` its channels.
- **Test:** `TestRefusedRedisCommandFollowsItsCause` in `analysis/causal`.
