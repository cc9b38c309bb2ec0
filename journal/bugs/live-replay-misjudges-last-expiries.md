# A live replay said `reproduced` with the wrong keys left

- **Symptom:** It deleted a key whose `SET` had waited behind `BLPOP`, although that key was still there. After a change of the password it left expired keys.
- **Cause:** A time to live counts from the send, and the last deletions were skipped silently after `NOAUTH`.
- **Fix:** Both make the status `undecided`. The first applies to the last request that gave a key its time to live, if it took over 500 ms and no later one found the key gone.
- **Cost:** That includes a slow request whose deadline is far beyond the end of the run, since the rule does not read the time to live.
- **Test:** `TestDelayedSetLeavesTheStateUndecidedUntilItsKeyIsGone`, `TestChangedPasswordLeavesExpiredKeysUndecided`.
