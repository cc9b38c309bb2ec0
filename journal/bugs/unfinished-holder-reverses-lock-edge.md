# An `UPDATE` was ordered before the holder of the lock that it had waited for

- **Found by:** an independent test of scripts, with a proxy that delays requests and replies.
- **How it showed:** the edge was `likely` if the holder exited, or got no reply to `COMMIT`.
- **Cause:** the waiter found the lock free, which was taken for the initial state. The unanswered release explains that too.
- **Fix:** a read of the initial state is only presumed if an unanswered write may have restored it.
- **Test:** `TestWaiterDoesNotPrecedeAHolderThatDisconnects` in `analysis/causal`.
