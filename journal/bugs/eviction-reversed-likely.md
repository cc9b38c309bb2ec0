# An eviction in Redis reversed a `likely` edge

- **Found by:** Independent test of the connectors.
- **Symptom:** A read of an evicted key was put before the overlapping `SET`. After an answered `SET`, it was called a stale read and had no order.
- **Cause:** Nothing considered that Redis deletes keys by itself.
- **Fix:** An absent key after an answered write has an unknown source and follows the write, unless other reads show a replica or cache. With an overlapping write the same bytes result from both orders, so the edge states `no_eviction`.
- **Test:** `TestReadOfEvictedKeyFollowsItsWrite`, `TestReadOfAbsentKeyAssumesNoEviction`.
- **Cost:** A single stale nil no longer marks a Redis address as a cache.
