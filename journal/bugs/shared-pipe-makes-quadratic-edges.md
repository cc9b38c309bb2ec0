# A shared pipe had an edge from each close to each reader

- **Found by:** An independent test of limits.
- **Symptom:** With 1,600 processes at each end of a pipe the index had 2.6 million edges. With 3,000 pre-forked workers no command answered in 40 s.
- **Cause:** Each read of the end, and each `EPIPE`, had an edge from every close of the other side.
- **Fix:** From 16,384 such edges on, they lead only from the last close, which follows the others by `likely` edges.
- **Rejected:** Leaving out the closes that a wait implies. That is exact, but does not help a pre-fork server.
- **Cost:** With `--no-inferred`, a reader of such a pipe waits only for the last close, and for what forks and waits imply.
- **Test:** `TestEdgesOfASharedPipeAreLinear`.
