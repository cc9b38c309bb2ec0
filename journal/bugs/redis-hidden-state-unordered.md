# Redis state that no value shows left requests unordered

**Found by** fuzzers of Redis commands and of gaps. Each case let a replay show two disjoint requests in the wrong order.

| Missing edge | Cause | Fix |
|---|---|---|
| `HGET` of an absent key, then `SADD` | Different fields never conflicted, although a write decides the type | The footprint has the type. Only fields of one type are disjoint |
| A read, then `EXPIREAT` with a past time; that, then `SCARD` | Setting a time to live counted as a read | An absolute time is also a possible deletion. Where an expiry is observed, the earlier reads precede the request that set it |
| `SREM` of the last member, then `SADD` | The first order ends the time to live, and the other keeps it | On a key whose time to live is set or read, deletions of fields are ordered against writes of fields |
| Any two requests after a gap that hid a `SELECT` | The decoder resumes with the old database | If scripts use several databases, and one of them has a gap, each write is ordered against every disjoint request, as a guess |

**Rejected.** Which database a connection uses after a gap is undecidable, and making it opaque would take the keys from all runs that have a gap. A copy of each later operation for every database needs the databases before the scan ends. A hash that keeps the database in its low bits
misses `FLUSHDB` and `KEYS`. A possible write of the whole server withdraws all proofs after any gap, also where nobody uses `SELECT`.

**Cost.** `EXPIREAT` withdraws the proofs of its key. A server with an unknown session is ordered in one search.

**Tests.** `redis_state_test.go` in `analysis/causal`.
