# A sliding window exhausted the memory of a live replay

**Found by** an independent test of the connectors.

**Symptom.** 15,000 pairs of `ZADD` and `ZREMRANGEBYSCORE` took over 4 GiB.

**Cause.** The model that repairs guessed orders copied every access to the whole key into the history of each field.

**Fix.** A key for which that would be more than 32 copies per access is not modeled. Its requests follow the inferred edges alone.

**Cost.** A wrong guess on such a key is no longer repaired, and shows as a divergence.

**Test.** `TestRegistersOfSlidingWindowAreNotQuadratic` in `internal/replay/live`.
