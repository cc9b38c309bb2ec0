# The old process of a moved store stayed caught up

Found by reading, in the independent test of the operator's tools. If the old process kept running, it could verify a listing for a client with a stale file, although the group saved data without it.

**Cause.** A store never ceased to be caught up.

**Fix.** It does when a peer names two other incarnations, and catches up again if the peer returns to it.

**Test.** `TestEarlierProcessOfAMovedStoreIsNotCaughtUp`.
