# A listing in a PID namespace crashed the index

- **Found by:** an independent check of the fix for process listings.
- **How it showed:** a script that ran `ps` outside and then inside its own PID namespace could not be replayed.
- **Cause:** each namespace has its own list of starts and ends, but a child took its position from its parent's.
- **Fix:** positions pass only between processes of one namespace.
- **Test:** `TestListingsOfTwoNamespacesAreIndependent` in `analysis/causal`.
