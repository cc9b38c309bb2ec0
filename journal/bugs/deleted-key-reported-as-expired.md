# `why` said that a deleted key had expired

An independent test of the on-call commands found it. The key had a day to live, or was a lock without any time to live.

**Cause.** The decoders reported only that a key can expire, and a lost lock was an expired one by default.

**Fix.** The Redis and etcd decoders report the time to live. `findExpiry` compares the last one that was set with the elapsed time, and says "may have expired" if its length is unknown. A lock that had expired or been deleted no longer makes its script the holder.

**Tests.** `TestExpiryNeedsAnElapsedTimeToLive`.
