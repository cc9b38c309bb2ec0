# `why` said that an innocent script removed an etcd lock

An independent test found it. The script had only revoked its own unused lease.

**Cause.** A revocation may delete any key, which is right for ordering, and the text stated that as a fact. Server-side scripts, unanswered writes and other SQL predicates had the same fault.

**Fix.** The graph resolves a revocation to the keys of its lease. `isCertainWriteOf` decides between "changed" and "may have changed".

**Tests.** `TestExpiryNeedsAnElapsedTimeToLive`, `TestPossibleWriteIsNotStatedAsAFact`.
