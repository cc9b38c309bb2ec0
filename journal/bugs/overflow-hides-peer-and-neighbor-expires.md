# An overflow hid what a run used

- **Found by:** Independent fault test.
- **Symptom:** A script connected during an overflow. `ls --peer` omitted it, and the other side of its race expired.
- **Cause:** Segment headers ignored the descriptor states that follow a gap, and nothing stood for the dropped calls.
- **Fix:** Headers list those peers. A run with dropped calls matches every run, with the lowest rank, so that it displaces no known neighbor.
- **Test:** `TestPeerWithoutARecordedConnectRelatesRuns`, `TestRunWithAnOverflowMayHaveUsedAnything`.
- **Cost:** A failure with an overflow keeps up to 64 runs that may be unrelated.
