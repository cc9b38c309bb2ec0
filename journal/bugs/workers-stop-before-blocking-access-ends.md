# On workers, `--until` stopped at the entry of a blocking access

- **Found by:** an independent test of the fix for [order without an edge](order-without-an-edge-lost.md).
- **Symptom:** what other scripts did during a sleep or wait that `--until` named was missing from the output and the trace.
- **Cause:** only entries had gates for the recorded times.
- **Fix:** an exit also waits for the last earlier entry. That of a send does so only if `--until` names it, because nothing awaits an exit, and a stop would otherwise lose its output.
- **Test:** `TestUntilIncludesWhatPrecedesTheEndOfABlockingAccess`.
