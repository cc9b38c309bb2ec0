# A live replay filled the script cache of Redis

- **Found by:** an independent test of [an earlier fix](live-script-takes-other-branch.md).
- **Symptom:** 4,000 calls of a script with `TTL` diverged on a scratch server with a `maxmemory` of 4 MB.
- **Cause:** the prelude had the send time in its text, so the server cached a script for each call.
- **Fix:** the time is a last argument, which the prelude removes from `ARGV`. A call with an invalid number of keys is sent unchanged.
- **Test:** `TestScriptWithATimeToLiveIsCachedOnceAndKeepsItsArguments`.
